# UDP video that arrived during a suspension was misdated

**Found.** The connectors tester stopped the agent for 70 s. Frames were dated up to 54 s late. The same tester read that a suspension
of 15 s would keep the view degraded for over 4 minutes.

**Cause.** Datagrams were dated when they were read. The watchdog took the suspension for the source's silence, and began a new input.
The whole suspension also counted as a wait for the CPU, whose allowance falls by 1 s in 20 s.

**Fix.** Datagrams are dated by the kernel's receive timestamp. The watchdog counts only time in which the process runs. One wait adds
at most 1 s to the allowance, since the timeline detects a longer one by itself.

**Test.** `TestUDPVideoThatArrivesDuringASuspensionIsRecordedAtItsArrivalTime`, `TestOneSuspensionDelaysCaptureTimesOnlyBriefly`.

**Cost and limits.** What exceeds the socket's buffer is lost.
