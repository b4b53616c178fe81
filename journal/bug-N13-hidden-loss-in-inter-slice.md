# A loss of 16 MPEG-TS packets within a P or B slice is not detected on plain UDP (open)

**Found.** It was reasoned from the format, and a test of the demultiplexer shows it.

**Cause.** The continuity counter has four bits, plain UDP has no sequence numbers, and an encoder's video PES packets usually have no
length. Only I slices are parsed to their end.

**Fix.** None. Detection needs an entropy decoder for inter slices, run on every picture; it was not built. RTP headers or SRT avoid
the case. The export's half is unchanged: it trusts `frame_num` across a sequence jump only within one run and a step of 100 ms or 1.5
frame intervals, in which 16 reference pictures fit only above 160 frames a second.

**Test.** `TestKnownIssueSixteenPacketsMissingFromAPPictureAreNotMarked`.
