# Tracks: the low rate ahead of need

## Problem

After a fall to 400 kbit/s, the low-rate GOP so far takes seconds to send. Sending it always, above the main video, starves narrow links.
[The plot](transport-loss.svg) compares the designs.

## Options

`bondlab`. Percent on time, and bytes. In the second column, two 2 Mbit/s modems collapse again during the backfill of the first collapse.

| design | deep-drop | second collapse | cell-edge, % at full rate |
| --- | --- | --- | --- |
| On demand | 96.73, 1.13 | 92.3, 1.15 | 82.6 |
| Always, above the main video | 99.67, 1.26 | 95.7, 1.26 | 73.7 |
| In idle capacity, before backfill | 99.60, 1.26 | 96.2, 1.26 | |
| and at most 8 kB of backfill in flight (chosen) | 99.54, 1.26 | 99.2, 1.26 | 87.4 |

With the former 100 ms queue target, standby reached only 99.25% in deep-drop; 60 ms gave 99.60%. A queue of 50 ms cost 1 point with 120 ms of jitter and 4 beside BBR,
so the target grows to 120 ms there.

Real video still missed 99% after that (98.0-98.6%). The guess was a starved standby. Link counters showed backfill filling the modems at the collapse:
a round trip of it takes 1.6 s at 400 kbit/s. The window raised those cases to 99.2-99.6%. It limits a watched camera's backfill to about 600 kbit/s until its backlog is urgent.
Pausing when an ack is overdue gained half as much, and a faster rate estimate nothing.

## Fan-out

With the low rate always present, a main frame that waits 500 ms for a repair caused a switch that the jitter buffer would have hidden.
Fan-out now waits until the main picture is 950 ms old.

Sending the held main GOP as standby during a fallback raised weak-coverage from 5.3 to 7.5 switches a minute, and was dropped.

## The window and a long backlog

The window made a 30 s outage take over 80 s to upload. `bondlab`; the collapses are 17 s apart, on two modems of about 1.9 Mbit/s.

| backfill beside the standby | durable ack p99 after the outage, s | on time in two collapses, % | with real video, % |
| --- | --- | --- | --- |
| 8 kB in flight | 83 | 99.24 | 99.6-99.96 |
| Unlimited | 30 | 99.48; 97.8 against 99.3 with a gap of 4 s | 99.3-99.4 |
| Unlimited while behind a schedule that ends after 25 s | 30 | | 99.0-99.3 |
| A window that uploads the backlog in 30 s | 32 | 98.98 | |
| 8 kB until a frame is 30 s old, then unlimited to the end (chosen) | 30 | 99.19 | 99.8-99.96 |

The guess was that the lowest sufficient rate does the least harm. It does the most: it exceeds what a collapse tolerates, and lasts longer than full speed.
