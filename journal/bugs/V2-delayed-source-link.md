# Delay on the camera's link became a pause

**Found.** The vehicle tester stalled RTSP over TCP twice for 2.1 s. The timeline had 4.2 s of `never_captured`, and 102 frames were under 1
ms apart.

**Cause.** One late drift window, even of one frame, moved the origin.

**Fix.** Frames over 500 ms late are held. They keep their intervals if the lateness falls. The origin moves only if it is equal in two
consecutive windows of 1 s. Frames that are still undecided after two windows are released as estimated, with their lateness as uncertainty.
A flag in the spool keeps that mark through the correction of the clock.

**Test.** `TestDelayedInputKeepsTheEncodersIntervals`, `TestTimeThatTheSourceEstimatedStaysEstimatedAfterTheFirstContact`.

**Cost and limits.** Late frames wait about 2 s more. A delay that stays within 50 ms of one value for 2 s still reads as a pause: the
arrivals are identical.
