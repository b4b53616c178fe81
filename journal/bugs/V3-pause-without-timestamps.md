# Video after an omitted pause was dated before it

**Found.** The vehicle tester paused a piped encoder whose timestamps count frames. 60 frames were dated 20 s early.

**Cause.** The timeline emitted frames for a whole drift window before it corrected the origin.

**Fix.** That of V2: the frames are held until the pause is confirmed.

**Test.** `TestPauseThatTheTimestampsOmitIsDatedExactly`.

**Cost and limits.** The picture returns about 2 s after such a pause.
