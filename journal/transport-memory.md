# Transport: reorder memory

With one path 600 ms behind, 100 cameras on a node need about 10 MiB of reorder memory. skew-budget allows 4 MiB. The method
is in [transport.md](transport.md).

The scheduler already removes most of the need: a slow path sends from deeper in the backlog, so bytes arrive nearly in
order. What remains is keyframes in progress, and frames that wait for a repair.

| design | watched cameras on time, % | bytes | peak, MiB |
| --- | --- | --- | --- |
| Refuse by priority class; credit equals what would be admitted | 99.59 | 1.265 | 3.8 |
| Unwatched cameras fall back to backfill, and lose credit before they are refused | 99.98 | 1.127 | 3.5 |

In the first design, credit was 650 ms old when data arrived on the slow path, so refusals went on, and each refusal made
more frames wait. Backfill frames stay on one path and wait for nothing. That is why unwatched live frames lose their credit
before backfill does, although they have priority everywhere else. The cost: a viewer who joins such a camera waits for its
next keyframe.

Withholding an eighth of the budget from every credit was tried in between. Its figures (98.36%, 1.336) were spoiled by a
reinjection fault of that moment, and it was not measured again.

On real sockets, skew-budget gave 99.99% on time, a peak of 3.5 MiB and 1.19 times the bytes, and drained in 46 s.

The next frame in live order is exempt from the per-camera limit, because it releases the others. A review found that a camera
could move its live floor again and again and so reserve the whole budget. Skipped frames are now dropped first.
