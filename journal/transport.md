# Transport: estimator and scheduler

## Problem

Two or three modems swing between 0.2 and 3 Mbit/s under a 1.5 Mbit/s stream. Their queues hold up to 6 s and cannot be
seen, and 1% of packets are lost in bursts that say nothing about congestion. In an early prototype's measurements,
SRT with SRTLA put 67-98% of frames on time on such links, at a constant 1.25 s of delay.

All figures in the `transport*` entries are from `bondlab`, in virtual time, unless marked as real sockets. Each table was
measured when its decision was made, so compare figures only within a table. With 40 camera-minutes, a difference below
0.1 point of on-time ratio is noise.

## Prior systems

| source | what it does | what we do |
| --- | --- | --- |
| BELABOX/srtla, `srtla_send.c` at 0df46bc | Picks the link with the highest window over packets in flight. Each NAK shrinks the window. A silent link stays eligible for 4 s. It measures no delay. | Loss never lowers a capacity estimate, and a path stalls 60 ms after a predicted arrival. |
| Linux MPTCP, `mptcp_subflow_get_send` (read in excerpts of patches) | Picks the subflow with the least queued bytes over pacing rate. | The same, plus the path's delay, with a slower path sending from deeper in the backlog. |
| alibaba/xquic, `xqc_reinj_deadline.c` at 65ec7aa | Reinjects a packet that has been in flight for a multiple of the lowest smoothed RTT. | Compare with that packet's own predicted arrival, or all data on a path 600 ms slower would be sent twice. |

## Decision

No congestion window. Acks carry every packet's arrival time, the sender replays its packets through a model of each modem
queue, and all decisions (path, pacing, stall, skip, bitrate) come from that one prediction.

Three seeds not used in tuning, 100 cameras for 60 s each, at ef8c7f9. The first bound is an ideal sender that knows the
future; the second also pays for packet headers.

| scenario | on time, % | bounds, % | delay p50/p99, ms | bytes |
| --- | --- | --- | --- | --- |
| three-modems | 99.999 | 100 / 100 | 71/340 | 1.091 |
| two-modems | 98.42 | 99.49 / 99.29 | 78/1,196 | 1.088 |
| two-modems-adaptive (1,424 kbit/s) | 99.99 | 99.69 / 99.52 | 76/484 | 1.089 |
| skew | 99.84 | 100 / 100 | 78/965 | 1.099 |
| handover | 99.67 | 99.93 / 99.92 | 73/847 | 1.107 |
| driving-traces | 99.44 | 99.85 / 99.83 | 73/779 | 1.107 |
| held out: AT&T 2016, T-Mobile LTE and Verizon EV-DO driving | 99.49 | 99.87 / 99.85 | 79/842 | 1.123 |
| held out: the two short traces and T-Mobile LTE driving | 99.80 | 99.98 / 99.97 | 73/604 | 1.098 |

The traces are Mahimahi's, scaled to 1.6 Mbit/s. No parameter was chosen on the five held-out ones. On real sockets,
three-modems with 50 cameras gave 100%, 74/323 ms and 1.091, against 100%, 69/319 ms and 1.091 in virtual time.

The p99 of three-modems ran from 306 to 381 ms over six seeds. It follows the seed's capacity: without any loss it falls
only from 329 to 294 ms.

## Each mechanism by itself

One mechanism off at a time (`bondlab -scale 0.4 -tuning ...`, at 5a88925). Percent on time, with p99 delay in ms.

| removed | tuning | two-modems | skew | handover | driving-traces |
| --- | --- | --- | --- | --- | --- |
| nothing | | 98.61 (1,227) | 99.93 (896) | 99.68 (927) | 99.57 (703) |
| 100 ms queue target | `queuetarget=1h` | 94.77 (1,778) | 98.93 (1,370) | 98.68 (1,152) | 99.41 (760) |
| fast capacity tracking | `ratewindow=1h,ratebusywindow=1h` | 96.79 (1,721) | 98.83 (1,534) | 99.22 (1,148) | 99.60 (1,005) |
| stalls, with their reinjection | `overduethreshold=1h` | 98.55 (1,225) | 99.89 (909) | 85.95 (3,141) | 97.46 (1,831) |
| reinjection from slowed paths | `reinjectiongain=1h` | 98.56 (1,235) | 99.87 (899) | 99.66 (919) | 99.57 (761) |
| catching up | `skipcapacityfactor=0` | 97.82 (909) | 99.33 (792) | 99.20 (672) | 99.52 (700) |
| skipping, below 2 s of lag | `deadlinemargin=-1h` | 97.06 (1,853) | 99.95 (905) | 99.43 (1,168) | 99.34 (859) |
| capacity probes on idle paths | `capacityprobeinterval=1h` | 98.56 (1,232) | 99.93 (915) | 99.64 (930) | 99.60 (692) |

Capacity probes gain nothing here and cost 1% of bytes in skew. They stay because an idle path's estimate otherwise never
recovers, which would keep a once-narrow modem out of use and show operators a stale figure. Reinjection from slowed paths
stays for reconnects: it cut their p99 from 1,491 to 998 ms in tower-outage at scale 0.3.

## Other changes

| change | gain |
| --- | --- |
| Keep reading old ports for 2 s after a rebind (with faster rebinds and final parity settings) | A 600 ms step on all paths: 82.0% to 92.7%. The acks had been going to closed ports. |
| Probe a down path every 55 ms, not 100 | Reconnect p50/p99 with fixed encoders: 474/2,443 to 450/1,313 ms. |
| Restart capacity at 1 Mbit/s after 2 s of silence | From there to 429/1,093 ms. |
| Average over more samples under jitter | 120 ms of jitter: 96.35% to 96.98%, bytes 1.135 to 1.102. |
| Penalize lossy paths (`losspenalty=0s` removes it) | With a third modem at 40% loss: median delay 211 to 80 ms, bytes 1.266 to 1.117. |

## A bad modem must not hurt

The property test adds a random bad modem to two good ones. On swinging links it was too noisy to mean anything: one skipped
GOP exceeded its tolerance. It was replaced by two constant links just short of the video rate, where a third is always
needed, with a warm-up long enough for a steady backlog; the delay check moved to links with headroom. That version failed
by up to 6 points, and found these faults:

- Lossy, narrow or very slow paths got frames that could no longer be repaired. They now get only the newest frames, or none.
- On a 30 kbit/s link, a probe queued behind data passed for one on an idle link, which raised the base delay.
- A 20 kbit/s link with 14 s of queue stayed in use, because old probes kept arriving on schedule.
- The two faults in [transport-deadline.md](transport-deadline.md).

A very narrow link with 300 ms of jitter still overfills its own queue. In a permanent shortage, the worst such modems cost
about 0.4 point. On swinging links, the worst of 30 cost 0.04 point over 120 camera-minutes each.

## What failed

With 250-350 ms of delay each way on both of two swinging modems, only 94% of frames are on time (bound 99.5%): capacity moves
by 400 kbit/s within one round trip. None of these helped, from 94.3%:

| attempt | on time, % |
| --- | --- |
| Queue target that grows with the round trip (from 94.0) | 93.2 |
| Longer capacity average (from 94.0) | 93.1 |
| Plan with 90% or 75% of the estimate | 94.2, 91.3 |
| Spread load by packets in flight | 94.1 to 93.2 |
| Skip 250 or 550 ms earlier | 94.4, 93.5 |
