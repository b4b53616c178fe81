# Transport: which heuristics pay

## Problem

The sender had grown one heuristic per observed fault, and none had been measured since the later ones arrived.

## Method

51 were removed one at a time in `bondlab`, on 57 cases: 19 from scenarios, and the delay, jitter, loss, queue, outage, policer, TCP, vehicle
and paused-node cases. One seed, mostly 40-60 cameras. The figures are the change in points on time **without** the heuristic, in the case
that changed most. Noise is about 0.1 point, and 2-3 points with TCP, paused nodes or 600 ms of jitter. Doubtful ones were repeated on 3 or 4 seeds.

## Removed

| heuristic | without it |
| --- | --- |
| A slow or lossy path gets only the newest frames | cell-edge +1.3 |
| Acks only on the fastest paths | cell-edge +0.7, jitter-600 +6.0 |
| A second packet completes each train in cross traffic | Separate agents with a backlog +2.2, bbr-all +0.4 (4 seeds) |
| Longer stall timer in cross traffic | -0.3 to +0.9 |
| Lower jitter cap in cross traffic | -0.3 to +0.5 (4 seeds) |
| Shorter average for the rate within trains | -1.6 to +0.4 |
| Restart the rate after a step in delay | step-delay-600 +0.5 |
| Restart the rate after 2 s of silence | 0 to +0.2 |
| Finish the low rate's entry GOP | 0 |
| Shorter queue after a failover | 0; failover p99 773 to 795 ms. The usual queue is now 60 ms. |

## Kept

| heuristic | without it |
| --- | --- |
| Policer filter; its rate steps | policer-tight -98.7; policer-step -1.4 |
| Cross-traffic detection; bulk detection; load penalty | bbr-tight -40.9; cubic-tight -12.2; bbr-tight -5.6 |
| Backfill pacer; backfill waits for late live data | Separate agents -4.3; bbr-tight -3.5 |
| No reinjection in cross traffic | Separate agents -1.2 (4 seeds) |
| Parity | delay-700 -33.0 |
| Borrowed base delay | vehicle-narrow -23.9 |
| Jitter bounds a sample; jitter widens the average; cap on a sample; fast probes at a step | jitter-600 -14.5; -7.4; -6.3; -13.9 |
| Stalls; their burst allowance; fast probes in one | handover -13.0; loss-burst-20 -0.4; -0.7 |
| Stall on a long queue; longer timers after a spurious stall | Paused nodes -4.0; -5.1 and 60 points of bytes |
| Steady probes raise the base delay | step-delay-600 -6.2 |
| Longer timers on long round trips; load penalty there | download-all -0.5; delay-300 -0.4 |
| Discount for repeated skips; finish frames that are mostly sent | at-video-rate -2.7; -0.4 |
| Cap on the rate's rise; queue depth limit | policer-2 -2.0; -0.7 |
| Count half of a path in a handover | handover -0.15 |
| Loss penalty | third-lossy: 14 points of bytes |
| Ineligible paths | third-slow -0.5 |
| Reinjection from a slowed path; capacity probes | tower-outage reconnect p99 869 to 1,421; to 1,122 ms |
| Slow probes on a modem that queues them | rural-traces: age p99 2.8 to 3.8 s |
| Flap penalty | cell-edge -0.5 |

Eight more gained nothing in these cases, and stay for a condition that the cases lack. Removing the short first loss window and reinjection from an
ineligible path broke the tests of a bad third modem or a 10 s round trip. The others were not examined further: skipping bytes for a faster path
(unmetered interfaces) and its tie rule (audio), no backfill on a very lossy path (bytes), the idle period for a starved sender, the timers of unwatched
cameras, and the burst of port probes.

## What became worse

Of the 150 built-in cases, `bbr-one-modem` fell from 93.6% on time to 83.7% (3 seeds), while `bbr-shallow` rose from 82.2% to 96.9% at 1.89 times the bytes, not 1.50.
Restoring the four cross-traffic rules does not bring the first back (81.4%). The former 100 ms queue target gives 88.6%, but fails `deep-drop`.

## A wrong guess

Without the first removed rule, a 100 kbit/s modem with 300 ms of jitter and 30% loss cost 0.75 point in a shortage, up from 0.2. The worst-case delay now
grows with the path's own time per attempt, and a path is negligible below a quarter of the fastest, not a fifth: 0.1 point. With 4 cameras, the test of this
property moved by up to 0.8 point for a modem that costs 0.1 on 90 cameras, so it now uses 10.
