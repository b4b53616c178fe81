# RTSP readers got no mark and no gap report

**Found.** It was a documented limit.

**Cause.** RTP sequence numbers ran on across a gap, and nothing carried the mark.

**Fix.** The sequence numbers skip one for each missing frame, which readers report as loss. The video's RTCP `NOTE` item, which RFC 3550
defines for a source's state, says `live` or `degraded` at each change. The mark adds the age of the oldest byte that the reader's TCP has not
acknowledged, since the send buffer of a narrow link holds many seconds of video.

**Tests.** `TestReaderIsToldOfGapsAndLatePictures`, `TestMarkCountsTheWaitInTheSendBuffer`.

**Cost and limits.** Two system calls per picture. Few players show the note. It counts the age up to the reader's kernel: RTSP has no acknowledgement or reader clock,
so the node cannot bound the rest, and the note cannot overtake queued video. An HTTP tunnel's outgoing socket is not measured. Sender reports give a reader with a synchronized clock the true age.
`TestKnownIssueMarkCountsTheDelayOfASlowReader` shows what remains.
