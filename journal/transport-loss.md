# Transport: a modem that loses 15-50%

## Problem

In `cell-edge`, 93.0% of main frames were on time in `bondlab`, and 97.3% with two rates. The same links with the loss replaced by an equal cut in
capacity give 99.5%.

![On-time ratio against bytes for each alternative](transport-loss.svg)

## Options

Main video only, one seed, except where marked. Noise is about 0.3 point.

| design | on time, % | bytes |
| --- | --- | --- |
| Before | 93.0 | 1.24 |
| Resends, without five rules that kept data or acks off a lossy path | 96.9 | 1.24 |
| and block parity in idle capacity (one of those rules kept) | 96.1 | 1.47 |
| and a copy of each resend on another path | 92.1 | 1.38 |
| and a copy only for frames older than 900 ms | 96.5 | 1.26 |
| Sliding-window code, repairing the expected deficit | 97.3 | 1.37 |
| with a margin that grows with the window's age | 96.0 | 1.41 |
| Resends with the changes below (chosen; 3 seeds) | 98.0 | 1.28 |

The guess was that resends take too long and coding would win. In fact the sender avoided the lossy path when it needed it. Frames are late while capacity
is short, and then every repair symbol that turns out unnecessary displaces data. The code was an ideal model, with always independent symbols, and
the best of 18 settings reached 97.4%. It does beat block parity at 700 ms each way (96.0% at 1.20 times the bytes, against 93.6% at 1.40), which did not justify a new wire format.
The model shared memory between both ends, and was not committed.

## Each change by itself

Three seeds. Percent on time, and for two rates also percent at full rate.

| removed | main only | two rates |
| --- | --- | --- |
| nothing | 98.04 | 99.77, 87.4 |
| Repeat resends in idle capacity (5 points of bytes) | 97.86 | 99.65, 85.9 |
| Acks every 10 ms, each arrival repeated for 120 ms | 97.61 | 99.71, 85.9 |
| The deadline policy allows for repairs | 97.87 | 99.77, 87.4 |
| [Standby](tracks-standby.md) | | 99.66, 86.4 |
| Priority for old low-rate frames while the main video is late | | 99.53, 91.1 |
| A 20 ms queue on the lossy path (dropped: it broke priority within a vehicle) | 98.05 | 99.72, 87.3 |

Promoting all low-rate frames, not only old ones, cost 3 points of full rate for no more on time. Sending twice-lost bytes into a full clean path paid only until
the queue target fell from 100 to 60 ms.

## Limits on the copies of a resend

One copy every 15 ms until an ack is 80 copies on a round trip of 1.2 s. A full site link also looks like a lossy, idle modem, and the copies kept it full.
Two seeds; percent on time, and bytes. The site link carries 31 Mbit/s for 16 watched cameras, which return from a 1 s outage.

| copies | 600 ms each way, 15% loss | 250 ms, 20% loss | site link | cell-edge |
| --- | --- | --- | --- | --- |
| None | 95.5, 2.13 | 69.1, 1.41 | 91.2, 1.28 | 98.9, 1.32 |
| Every 15 ms | 80.1, 8.02 | 99.9, 4.48 | 52.8, 3.40 | 98.9, 1.36 |
| At most 4 in flight on a path | 96.5, 2.21 | 71.9, 1.54 | 86.2, 2.32 | 98.9, 1.35 |
| At most 8 per round trip | 96.2, 3.16 | 99.6, 2.44 | 51.8, 3.45 | 99.0, 1.37 |
| and none beside parity or in a shortage (chosen) | 95.5, 2.13 | 99.6, 2.44 | 91.3, 1.28 | 98.9, 1.37 |

## After a 40 s outage

Median time to a live picture, in ms. Probes had slowed to one in 300 ms, and a loss burst took several of them.

| | clean | returns with 30% loss | 70% loss before it |
| --- | --- | --- | --- |
| Slow probes after 30 s | 485 | 1,072 | 814 |
| A watched camera keeps probing every 55 ms | 373 | 757 | 530 |

The gap to the lossless bound is then 0.7 s of frames per clean return and 1.1 s per lossy one. Resetting the loss ratio adds 0.2 point in the third case.
A loss average over time, not packets, gained nothing.

## Where the full rate went

Two rates still had only 81-86% at full rate with real nodes. `bondlab` was a point too kind, because its viewers saw true ages and fan-out sees
the owner's bound; they now see the bound too. Of the main frames, 8.7% were never live, and 5.4% reached the node on time but were hidden by the
low rate. With the loss replaced by less capacity, these are 6.2% and 1.5%. The guess was that stalls waste the lossy path: they take 2% of its time.
The loss is in the duration of each round of repair.

Percent on time and at full rate with two rates, on 2 to 6 seeds. Each pair is its own comparison. Noise is about 0.02 and 0.4 point.

| change | without | with | |
| --- | --- | --- | --- |
| Resends take the reliable path, also into a full queue | 99.77, 86.5 | 99.82, 87.6 | kept |
| New bytes fill queues to 25 ms | 99.82, 87.1 | 99.86, 87.5 | kept, at 30 ms |
| Acks every 4 ms, not 10 (every 30 ms: 99.78, 86.1) | 99.84, 87.7 | 99.87, 88.4 | kept; 59 acks a second, not 46 |
| Copies spaced by the frame's age, not every 15 ms | 99.81, 87.4 | 99.84, 87.4 | kept |
| Copies also while data waits, from 800 ms after the first send (one seed) | 99.67, 84.3 | 99.79, 83.3 | main only: -0.4 point |
| Copies of low-rate resends while main data waits | 99.84, 87.4 | 99.86, 86.2 | |
| Copies on the reliable path too | 99.82, 87.6 | 99.84, 87.5 | 6 points of bytes |
| A longer stall timer on a lossy path | 99.81, 87.5 | 99.82, 87.6 | |
| A briefly stalled path counts as capacity | 99.82, 87.6 | 99.82, 87.7 | |
| Sent main frames are repaired after a switch down | 99.82, 87.6 | 99.80, 87.6 | |
| The standby leads a late main video by at most 150 ms | 99.86, 87.7 | 99.84, 87.7 | a tenth fewer switches |
| Fan-out waits 1,200 ms, not 950 | 99.81, 87.4 | 99.79, 88.3 | the view is marked degraded first |
| No promotion of the low rate (one seed) | 99.79, 85.7 | 99.57, 90.9 | |

The commit "Try a limited standby lead, a main standby and a smoothed capacity" has three losing designs of this entry and of
[tracks-switching.md](tracks-switching.md) as switches. The others were not committed.

On 8 seeds not used in tuning, main only went from 98.32% to 98.75% on time, and two rates from 99.78, 86.8 to 99.87, 89.1, with a quarter less frozen time.
Bytes fell by 4 points there, and from 1.68 to 1.41 on ample links that lose 20% (`loss-20-ample`; 1.36 with no copies). A sliding-window code was not tried
again: about 4 points of full rate remain to the links without loss.

## A fault that only real nodes had

Real runs had several times the late frames of `bondlab`. In a history of `two-modems-low`, 47 of the 48 had a low-rate frame that the viewer never got.
Fan-out dropped a low-rate keyframe 2 s after its arrival, once a newer one existed. A viewer who changed rate in the second after that newer keyframe
could not decode the pictures before it. The cache now keeps that GOP whole, and the scenario went from 99.95-99.97% on time to 99.997%.
