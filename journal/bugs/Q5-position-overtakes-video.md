# Delayed video with GPS had false gaps

**Found.** The clients tester stalled RTSP for 3 s with `--gpsd`. Each stall gave a `never_captured` gap of one frame interval.

**Cause.** A position that overtook the video divided its span, and the step between two spans counted as a pause.

**Fix.** Across consecutive sequences, a step between two pictures follows the same rule as within a span.

**Test.** `TestPositionThatOvertakesDelayedVideoMakesNoGap`.

**Cost and limits.** None.
