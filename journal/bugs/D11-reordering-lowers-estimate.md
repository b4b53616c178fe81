# Reordering lowered the capacity estimate

**Found.** The dataplane tester added 0 to 60 ms to each packet of a 3 Mbit/s link. Video of 1.5 Mbit/s fell behind steadily.

**Cause.** Only neighbors that both arrived in order were sampled, which selects long gaps.

**Fix.** On a path that reorders, a sample spans all packets between two that arrived in order. Using the reorder window as jitter was tried
too, and did not help.

**Test.** `TestVideoAtHalfTheCapacityStaysLiveOnAReorderingLink`.

**Cost and limits.** In that test the estimate is still only 57 to 82% of the link, above the video's rate.
