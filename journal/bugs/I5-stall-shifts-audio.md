# An input stall soon after a source opened dated the audio 1 s late

**Found.** The record tester stalled an encoder's link for 1 s, 1.7 s after its first picture.

**Cause.** Three windows sufficed to find a clock's rate wrong. Jitter and the stall supplied them, and the late frames were then dated by their arrival.

**Fix.** The median rate's error must also add up to 350 ms, as for a sample rate.

**Test.** `TestStallShiftsNeitherTrack`, of whose 540 cases 56 failed.

**Cost.** A clock that is 10% wrong is rescaled after about 4 s instead of 1.2 s. Until then its frames are up to 500 ms early.
