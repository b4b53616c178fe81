# A loss of 16 MPEG-TS packets within a P or B slice was not detected on plain UDP

**Found.** It was reasoned from the format, and a test of the demultiplexer showed it.

**Cause.** The continuity counter has four bits, plain UDP has no sequence numbers, and an encoder's video PES packets usually have no
length. Only I slices were parsed to their end.

**Fix.** P and B slices are parsed too, with both entropy codings. An encoder whose inter slices never pass is exempt from that check alone.
Of 54 conformance and test streams from OpenH264's repository, with 5,539 P and B pictures, only `Error_I_P.264` was refused.

**Tests.** `TestSixteenPacketsMissingFromAPPictureAreMarked`, `TestInterPictureIsDamagedOnlyIfBytesAreMissing`,
`TestStreamWhoseInterSlicesCannotBeParsedIsStillRecorded`.

**Cost and limits.** One EPYC core parsed 2.3 to 4.3 MB/s of the longer CABAC streams, so a plain UDP source of 1.5 Mbit/s takes 4 to 8% of it. No ARM
device was measured. x264 produces no B partition below 8x8, so no test has one. Pictures that are interlaced or not 4:2:0 are still not parsed:
`TestKnownIssueHiddenLossInAnInterlacedOrNon420PictureIsMarked`.
The export trusts `frame_num` across a sequence jump only within one run and a step of 100 ms or 1.5 frame intervals, in which 16
reference pictures fit only above 160 frames a second.
