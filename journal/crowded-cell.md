# Crowded cell: who slows down, and for how long

## Problem

Forty cameras at an incident need 60 Mbit/s from cells that carry 20. Each gets 500 kbit/s, so the eight watched ones stay
on the low rate. The cluster knows positions and capacities, but not cells: near cameras may share nothing.

Figures are from `bondlab`, three seeds, with every report delayed by one more second.

## Decision

Find out by experiment: limit the neighbors to the minimum, see whose capacity rises, then give back what the watched
cameras leave. Every node runs the controller on all reports and limits its own cameras. That needs one message type and no
leader, and a failed node's limits expire. The state belongs to an area, not to a watched camera, because dispatchers change
feeds more often than a trial should be repeated.

## Each mechanism by itself

| removed | case | without | with |
| --- | --- | --- | --- |
| The controller | crowded-cell | 0% at full rate; drain 134 s | 94.9%; 130 s |
| Raising the limit after the trial | crowded-cell; 14 cameras | cells 90% and 62% used | 95% and 77% |
| The check that a trial helped | 40 neighbors with private weak links | drain 161 s | 69 s; 64 s with no controller |
| Alternating paths under a limit | one watched camera of 30 | cells 36% used | 58% |
| No capacity probes under a limit | crowded-cell | bytes 1.095 | 1.091 |

The low rate alone keeps 99.96% of frames on time here. The controller adds only quality.

## Other incidents

Percent at full rate; without the controller all but the second are at 0, and that one at 9.

| cameras, watched, cells in Mbit/s | 80, 6, 20 | 14, 8, 20 | 30, 1, 20 | 6, 2, 5 | 2, 1, 2.4 | 40, 8, swinging 13-28 | 20 vehicles of 2, 8, 20 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| | 91 | 96 | 89 | 89 | 66 | 93 | 89 |

Two cameras are the weak case: the total gain is about 1.3, close to what chance gives, so some trials fail.

## What failed

- **A verdict after 3 s.** With 80 cameras the modem queues take 4-6 s to drain. The trial failed, and only 32% of frames
  were at full rate. A trial now goes on while capacity rises, and fails only after 5.5 s.
- **The lowest early capacity as the baseline.** Cameras join because they are at a low, so private links "gained" by
  returning to their mean, and stayed limited: drain 167 s against 63. The baseline is now the second report, the total
  must gain in every trial, and a zone with a small gain ends after 30 s.
- **Releasing every neighbor that gained under 25%.** A limited camera sends too little for a good estimate. Released ones
  took the cell back, which released more. One is now released only if the others clearly gained.
- **Reporting only watched and backlogged cameras.** A camera whose viewer left had no backlog, fell out of the zone and
  kept its full rate. After three such changes the watched cameras were short again.
- **Membership from one report.** On real nodes, but never in the lab, a camera on another carrier was limited for the whole
  run (p99 ack delay 53 s). The likely cause is its first status: the capacity average included the time before the session.
  That average now leaves out such time, a mild shortage must last for two reports, and a limited camera with 1.5 times the
  others' capacity is released when the cell is full. The next run had 0.9 s.
- **25% of headroom in place of 15%.** Noise in the estimates then held the limit near the minimum: cells 91% used against
  95%, for 0.3 point of full-rate share.

## On real nodes

Three nodes, one run each. crowded-cell: 100% on time, 96.5% at full rate, cells 95% and 98% used. With 16 cameras on
12 Mbit/s, four feeds, and the busiest node killed for 8 s: 100% on time, 87.0% at full rate, no violation, and a p99 ack
delay of 1.2 s on the other carrier.

## Leaving the spool for an outage

A limit applied until half of the spool was used, so a later outage cost the limited cameras frames and the others none. A limit now
carries a second rate, which the sender uses from a tenth of its spool. The sender decides because only it knows the spool, and
so the rule holds under any controller. This one takes the members' capacities from before the trial as the cell's.

`bondlab`, 12 cameras on 6 Mbit/s, two watched, 40 MB spools: beyond a tenth, each unwatched camera uploaded 166-173 kbit/s and now
430-453. The watched ones fall to the low rate, with over 99.5% on time. When all neighbors are urgent, trials show no gain and the
zone ends; the cell's scheduler then gives the equal shares.

## A release for good, on a poor estimate

One real run of crowded-cell had 31.8% at full rate. We guessed that a false node shortage had distorted the baselines, but the worst of
16 traced runs had none. A limited camera's estimate rises late, and a late member's baseline is high, so the trial released one to four
cameras of the cell as independent. They took full shares, which caused another trial, which released more.

That happened in 12 of 16 real runs of the scenario's seed, and in 6 of 24 seeds of `bondlab`, but not in the scenario's: we had judged by
one deterministic draw. The lab's controllers also ran nearly in phase; with random phases it is 9 of 24. Batched acks and later viewers made no difference.

Independence is now judged at every update. From the current estimates, that failed on a stalling host: a third of the neighbors were
released at once, and 79-86% of frames were at full rate. It now compares recent peaks: 94-96%.

## One budget for cells and all other scopes

Cells had their own law: 2.5% more a second, and 30% less (commit 9925abb). They now use the budget of shortage.md, four times slower, on a
load computed from demands and limits. `bondlab`, 60 s, four seeds, the same start thresholds; percent at full rate / of the cells used:

| cameras, watched, Mbit/s | own law | common budget | on real nodes, one fresh seed |
| --- | --- | --- | --- |
| 40, 8, 20 | 98 / 94 | 98 / 96 | |
| 80, 6, 20 | 98 / 96 | 97 / 96 | 96 / 99 |
| 60, 12, 40 | 98 / 88 | 97 / 93 | 98 / 95 |
| 30, 1, 20 | 94 / 65 | 94 / 81 | 92 / 85 |
| 24, 4, 12 | 98 / 91 | 98 / 94 | 94 / 100 |
| 14, 8, 20 | 86 / 90 | 86 / 90 | 98 / 94 |
| 6, 2, 5 | 93 / 96 | 88 / 84 | |
| 2, 1, 2.4 | 45 / 95 | 64 / 95 | |
| 40, 8, swinging | 97 / 79 | 96 / 83 | |
| 30, 4, 16, main video only | 100 / 73 | 100 / 81 | |
| 40, 12, 16: watched video does not fit | 4 / 100 | 53 / 100 | 56 / 100 |
| 40, 8, 20 and a site limit | 96 / 90 | 97 / 90 | 91 / 94 |

The second column also has the rule on peaks. The common budget wins, except with six cameras. Its first version had 69% with 80 cameras: it left out
the 80 kbit/s that each sends beside its limit, and cut by only 12% every 2.5 s. The timeout for a small gain is gone, since the budget outgrows a zone that is not congested.

On seed 8808, one first estimate of 509 kbit/s kept a camera on another carrier limited for 12 s. A first report no longer counts by itself.
