# Transport: deadline policy, bitrate and backfill

The method is in [transport.md](transport.md).

## Catch up or skip

When capacity is below the video rate, sending every frame that can still be on time is wrong: the next keyframe is then
late, and its whole GOP with it. Skipping at every keyframe is wrong too, since capacity often returns. On two-modems these
extremes give 97.1% and 97.8%, and the chosen rule 98.6%: go on with the old GOP while one of its frames can be on time and
the new GOP keeps a margin.

| share of capacity expected in the next GOP | 0.6 | 0.7 | 0.85 | 1 |
| --- | --- | --- | --- | --- |
| two-modems, two seeds, % on time | 97.97 | 98.15 | 98.22 | 98.17 |

A longer look-ahead (97.9-98.1%) and a larger fixed margin (98.1-98.2%) were no better.

### Where the rest of the gap is

The guess was that the links idle. They do not: with a backlog, 99.3% of capacity is used. A throwaway fluid model with no
packets or loss and exact knowledge of the present capacity, on the same two seeds, splits the gap:

| sender | on time, % |
| --- | --- |
| Knows the future, no overhead | 99.54 |
| Knows the present, no overhead; best of 100 settings of our rule | 99.15 |
| Knows the present, our 8.8% overhead; best of 100 settings | 98.60 |
| fieldcam | 98.22 |

So two-modems stays 1.1-1.3 points under the bound, and about 0.4 of that belongs to the transport's decisions.

### Refinements

| change | gain |
| --- | --- |
| Count half of a path that has been down for under 4 s | handover: 99.47% to 99.64% |
| Blend the estimate with its slow average | none; removed |
| Lower the share by up to 0.3 as skips repeat | Constant links at the video rate: 88.3% to 91.2%, median delay 1,299 to 1,042 ms. two-modems: 98.43% to 98.45%. |

In a lasting shortage the links are always busy, so a margin costs nothing, while without it every loss makes frames late.

The bad-modem property also found a receiver fault. If the last frame before a skip was acknowledged late, the live floor
moved past the new keyframe in one step, and the receiver stored that complete keyframe as backfill. The picture froze for a GOP.

## Bitrate target

two-modems-adaptive, three seeds. Every setting had at least 99.99% on time. On-time kbit/s, with p99 picture age in ms:

| share of goodput | drain in 0.5 s | 1 s | 2 s |
| --- | --- | --- | --- |
| 0.75 | 1,390 (389) | 1,402 (408) | 1,408 (423) |
| 0.85 | 1,418 (446) | 1,428 (476) | 1,433 (504) |
| 0.95 | 1,435 (500) | 1,444 (547) | 1,449 (592) |

We chose 0.88 and 0.7 s. A test holds the recovery to the full rate to 2 s.

During an outage the target stays minimal for 30 s, so the GOP that must be sent first is small. Together with an earlier
keyframe request, this took the median reconnect in tower-outage from 441 ms (scale 0.2) to 338 ms (scale 0.3). It costs
recording quality in those 30 s.

## Backfill

100 cameras on two swinging modems, after 60 s offline. Without backfill the p99 picture age is 263 ms.

| backfill queue target, ms | 60 | 30 | 15 | 6 |
| --- | --- | --- | --- | --- |
| share of spare capacity used | 98.8% | 98.6% | 97.3% | 95.3% |
| added p99 picture age, ms | 89 | 42 | 26 | 21 |

We chose 15 ms. One camera on three swinging modems drained an hour offline within the following 40 minutes, with a live p99
of 336 ms. [spool.md](spool.md) has the agent's memory during such a drain.
