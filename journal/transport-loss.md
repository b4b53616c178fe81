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
