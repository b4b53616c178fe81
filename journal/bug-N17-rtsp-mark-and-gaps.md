# RTSP readers got no mark and no gap report

**Found.** It was a documented limit.

**Cause.** RTP sequence numbers ran on across a gap, and nothing carried the mark.

**Fix.** The sequence numbers skip one for each missing frame, which readers report as loss. The video's RTCP `NOTE` item, which RFC 3550
defines for a source's state, says `live` or `degraded` at each change.

**Tests.** `TestReaderIsToldOfGapsAndLatePictures`.

**Cost and limits.** Few players show the note. It counts the age up to the node's write queue: RTSP has no acknowledgement or reader clock,
so the node cannot bound the rest. Sender reports give a reader with a synchronized clock the true age.
`TestKnownIssueMarkCountsTheDelayOfASlowReader` shows what remains.
