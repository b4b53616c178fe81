# RTSP with many B-frames read as pauses

**Found.** The leads tester sent 16 consecutive B-frames. 31.5 of 40 s were `never_captured` although all frames were stored.

**Cause.** The DTS extractor gives up on deep reordering, and the fallback used presentation times, whose steps looked like pauses.

**Fix.** Once pictures are reordered, the fallback advances by the median frame interval.

**Test.** `TestDecodeTimesOfDeeplyReorderedPicturesAreEven`.

**Cost and limits.** The first group of B-frames of a connection still has uneven decoding times.
