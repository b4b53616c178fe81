# A short clip on a named pipe was never recorded

**Found.** The vehicle tester wrote 10 s of video to a named pipe. No frame was stored.

**Cause.** A burst ended only at a later frame or at the end of the input, which a named pipe never has.

**Fix.** Held frames are dated and emitted after 5 s of silence, and when the source is stopped.

**Test.** `TestClipOnASilentPipeIsEmitted`.

**Cost and limits.** The clip's times are estimated. Its last picture waits for more input, since MPEG-TS does not mark its end.
