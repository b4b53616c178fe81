# Transport: repair and ack rate

The county pays for each byte, and acks are a node's largest cost per camera. The method is in [transport.md](transport.md).

## Reinjection, duplication or parity

All three were built; commit cbe4749 has them side by side. Duplicates and parity use only capacity that live data leaves
idle. "Near the deadline" means packets whose resend would be late. Parity is Reed-Solomon over 250 ms of packets, across
frames and paths. Percent on time, p99 delay in ms, and bytes over video bytes:

| links | reinjection only | plus duplicates near the deadline | plus 15% parity near the deadline | plus 30% parity |
| --- | --- | --- | --- | --- |
| two swinging modems | 98.75, 1,239, 1.089 | 98.75, 1,239, 1.089 | 98.71, 1,240, 1.089 | 98.72, 1,240, 1.089 |
| three, 20% loss | 99.81, 1,031, 1.403 | 99.82, 1,024, 1.403 | 99.73, 1,077, 1.403 | 99.74, 1,075, 1.403 |
| two, 300 ms each way | 94.33, 1,777, 1.112 | 93.95, 1,824, 1.126 | 94.21, 1,827, 1.122 | 93.77, 1,787, 1.125 |
| three, 700 ms each way | 60.03, 3,015, 1.136 | 84.53, 2,863, 2.027 | 90.74, 2,361, 1.323 | 91.89, 2,653, 1.490 |

On three-modems, with redundancy always on (parity over 60 ms), all variants had 100% on time:

| | reinjection only | duplicates | 5% parity, rounded up | 30% parity |
| --- | --- | --- | --- | --- |
| p99 delay, ms | 310 | 320 | 318 | 353 |
| bytes | 1.091 | 2.034 | 1.200 | 1.483 |

The guess that redundancy would cut the p99 was wrong. On cellular round trips, a frame is near its deadline only because
capacity is short, and then there is none for redundancy. It pays only where one round trip is itself too long, as over a
geostationary satellite, and there parity beats duplication on both counts. So: reinjection always, parity automatically
for watched cameras on such round trips, and duplication removed.

## Wrong turns in reinjection

- Reinjecting whatever another path could deliver sooner resent most of a skewed path's data: 95.0% on time and 1.52 times
  the bytes in skew-memory. Leaving base delay out of the comparison gave 99.8% and 1.10.
- Stalling after 15, 30, 60 or 120 ms gave the same p99 on three-modems (329-333 ms), for 1.099 to 1.090 times the bytes.
- On real sockets, an overloaded host got 2.7 times the bytes. Nodes frozen for 600 of every 700 ms reproduced it:
  late reads look like failing paths, and packets read together look like a fast link.

| response to frozen nodes | on time, % | bytes | on time with 600 ms of jitter, % |
| --- | --- | --- | --- |
| none | 75.4 | 2.47 | 62.8 |
| Lengthen the timers when overdue packets arrive after all | 84.3 | 1.53 | 60.7 |
| and distrust fast samples from late packets (removed) | 89.5 | 1.41 | 40.5 |
| and, instead, cap the rate at 2.5 times its slow average (kept) | 84.5 | 1.48 | 69.7 |

Distrusting late packets counts each pause but not the burst after it, so the estimate only falls. The longer timers cost
driving-traces about 70 ms of p99 and no on-time ratio. One pause of 400 ms in 10 s never made a frame late.

## Ack rate

Each arrival is repeated in five acks, acks rotate over paths, and a gap is acked at once, so the regular rate matters little.

| ack delay, ms | acks/s | two-modems | handover | driving-traces | bytes, handover |
| --- | --- | --- | --- | --- | --- |
| 10 | 55 | 98.54 (1,191) | 99.65 (912) | 99.59 (700) | 1.105 |
| 30 | 28 | 98.61 (1,227) | 99.68 (927) | 99.57 (703) | 1.106 |
| 60 | 15 | 98.55 (1,237) | 99.62 (931) | 99.59 (700) | 1.108 |
| 120 | 8 | 98.38 (1,248) | 99.48 (938) | 99.54 (729) | 1.111 |

On three-modems the p99 was 325, 329 and 335 ms at 10, 30 and 50 ms. Watched cameras use 30 ms. Unwatched ones use 120 ms,
since nobody sees their 0.2 point. The first estimate had budgeted 75 acks a second.
