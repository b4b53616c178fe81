# Transport: policers

## Problem

Behind two token buckets of 1.2 Mbit/s and 10 kB, 24-27% of frames were on time, at 4.7 times the bytes, on real agents. Packets
that pass a policer have no service time, so the estimator saw a very fast link, and it ignores loss by design. `bondlab`
reproduced it (23%) once its links had policers. The method is in [transport.md](transport.md).

## Options

| option | outcome |
| --- | --- |
| Limit to the delivered rate after intervals of high loss, as BBR's policer detection does | Not built. A sender limited by its video rate on a link with 20% random loss meets the same condition. |
| Bound the rate from each loss, assuming an empty bucket | Not built. One radio loss inside a burst refutes the bucket, and one at a burst's end implies the video rate. Each needs its own exception. |
| Fit a bucket and a Gilbert loss model to every packet's fate, and compare the likelihood with Gilbert loss alone | Chosen. Random loss is a competing hypothesis and not an exception, and probing follows from the drift of the hypotheses. |

The filter has 128 particles and runs only on a modem that has lost 8% of its recent packets.

## Gain

Percent on time and bytes over video bytes, on a seed not used in tuning (`-first-seed 9 -scale 0.5`). "Off" also disables
cross-traffic detection and the allowance for long round trips.

| case | off | on |
| --- | --- | --- |
| `policed` scenario | 56.1, 3.47 | 99.97, 1.14 |
| 2 kB buckets | 64.9, 3.98 | 100, 1.24 |
| 10 kB buckets | 26.9, 5.66 | 100, 1.15 |
| 2 x 900 kbit/s | 0.8, 7.45 | 100, 1.16 |
| 100 and 500 kB buckets | 100, 1.36 | 100, 1.13 |
| 10% radio loss as well | 7.8, 6.44 | 99.98, 1.28 |
| 200 ms each way | 0.0, 4.04 | 99.86, 1.20 |
| swinging rates, 5 kB | 94.5, 2.31 | 99.78, 1.18 |
| 6% of the rate for 10 s | 82.5, 3.34 | 80.4, 1.20 |
| no policer, 20% loss | 99.86, 1.39 | 99.81, 1.39 |
| no policer, 4 kB queues | 98.83, 1.15 | 98.51, 1.13 |

The costs are in the last three rows: the end of a deep throttling takes about a second longer to find, and a very shallow queue is
taken for a policer.

## Parameters

| change | effect |
| --- | --- |
| Rate steps in the particles: none, 0.02 or 0.06 a second (0.03 kept) | Throttling case 79.9, 80.8, 82.2%; bytes with 10 kB buckets 1.14, 1.14, 1.16. |
| Drift of 0.12, 0.25 (kept) or 0.4 | Bytes 1.12, 1.14, 1.16; swinging 5 kB buckets 99.81, 99.91, 100%. |
| Use 50, 75 (kept) or 90% of the bucket | 2 kB buckets: 98.97, 99.92, 98.98%. |
| Let the filter replace the queue depth limiter, since a bucket is a queue without delay | 4 kB queues: bytes 1.14 to 1.18, and 0.3 point fewer frames. The limiter stays. |

## Wrong turn

An MTU black hole looked like a policer with almost no rate, and the estimate stayed there (mtu-576: 98% to 76%). Lowering the
packet size now resets the filter. The size also drops to the minimum in one step and is probed upward: on real agents, an MTU that
falls to 576 in mid-run went from 93.5% (3 seeds) to 100% (10 seeds).
