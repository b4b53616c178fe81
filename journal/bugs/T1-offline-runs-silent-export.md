# An export across an offline run had no sound after that run

**Found.** The clients tester exported a run that never connected together with the next. The second file was silent.

**Cause.** Audio of another run was due only if its incarnation was lower. Such runs share one, so a packet after the first run's
last picture blocked all later audio.

**Fix.** Within one incarnation, audio is due once its run's video has passed, or else by its time.

**Test.** `TestEachRunOfOneIncarnationHasItsOwnSound`.

**Cost.** None.
