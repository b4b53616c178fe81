# The source's delay

## Problem

The agent dates each source by its arrival, so a capture time is late by the encoder's delay, which nothing downstream can measure.
With 200 ms of it, real agents had views marked live at an age of 1,619 ms. The main and the low source differ in that delay, so the picture
stepped back by 33-133 ms at a switch, and once by 471 ms, when the agent corrected its clock between the two tracks' frames.

## Decision

Each camera has one allowance, 300 ms by default. The agent states it in its Hello, it travels with each live frame, and the
viewer's node subtracts it from the earliest capture. Zero encodes the default, in fields that 8e56d09 ignores or leaves zero, so older
agents, owners and viewers get the default and no format needed a new version. Subtracting at the owner would have
shifted fan-out's thresholds, and left the cameras of an older owner uncovered.

| display rule | fault |
| --- | --- |
| Capture time not earlier | Wrong by the difference of the delays, and by a step of the clock. |
| Earliest capture not earlier | Two bounds can differ by 2 s in how loose they are. |
| Captured after the displayed picture arrived | Sound, but each switch freezes for the whole delay plus the allowance. It remains as the fallback. |
| Measure the difference from RTCP sender reports | Worse than arrival (source-timing.md), and MPEG-TS has none. |
| Both times lead by the allowance, and the clock is settled (chosen) | Each switch skips 300 ms of pictures. |

Part of the delay was ours: an MPEG-TS picture was dated when the next one began, 200 ms late at 5 fps. It is now dated by its first packet.

## Cost

Real agents on emulated modems, four seeds of 60 s, before and after. A false live sample is 10 ms.

| case | backward steps | false live samples | highest live age, ms | frozen, % |
| --- | --- | --- | --- | --- |
| Weak coverage | 4, 0 | 0, 0 | 1,389, 1,126 | 13.1, 14.6 |
| with delays of 300 and 100 ms | 8, 0 | 16, 0 | 1,661, 1,399 | 14.5, 16.1 |
| Outage, delays of 200 ms | 3, 0 | 51, 0 | 1,619, 1,327 | 22.0, 22.5 |
| Outage, 5 fps | 0, 0 | 27, 0 | 1,561, 1,260 | 67.3, 68.2 |

In `bondlab` the full-rate share fell from 90.9% to 90.3% on two-modems-low, and from 38.2% to 37.1% on weak-coverage. The on-time
share did not change, and the p99 picture age rose by 13 ms.

## The switch comes too late for a slow source

The sender falls back at a predicted delay of 1.3 s, which leaves a source only 200 ms. With delays of 300 and 100 ms, 99.84-99.93% of frames
were on time in three runs, and 99.81% in a fourth on a loaded host. In `bondlab`, with weak-coverage scored against 1,150 ms:

| fallback delay, return margin, return delay | weak-coverage: late, % | its switches a minute | two-modems-low: full rate, % |
| --- | --- | --- | --- |
| 1,300 ms, 0.9, 400 ms | 0.17 | 5.3 | 90.3 |
| 1,000 ms, 0.9, 400 ms | 0.01 | 5.5 | 88.8 |
| 1,100 ms, 0.9, 600 ms | 0.05 | 5.5 | 89.6 |
| 1,100 ms, 0.8, 550 ms | 0.05 | 6.6 | 90.3 |

With the last row, real agents had 99.98% on time, for 6.2 switches a minute in place of 3.8.
