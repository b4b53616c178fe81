# Hosts whose packet rate is the bottleneck

## Problem

With the county on nine virtual machines, 30 to 83% of the watched frames were on time, the CPUs were 40% idle, and limits on unwatched
cameras did not help. The simulator could not show that: its ports counted bytes in each direction, and its proxies lost no TCP packet.

`packets_per_s` gives a host one queue for both directions, and passes the nodes' TCP through it packet by packet. Unless stated, the figures below are
from `packet-limit`'s fleet with an overload of 20 s, one run each, on a busy host. With no limit, 300 such cameras made 31,000 packets a second for each node,
or 13,000 with an MTU of 60,000. The watched video alone made up to 18,000 and 7,000.

At 21,000 and 9,000 packets a second, 21 to 26% and 18% were on time.

## Why

1. **A frame passes the queue up to ten times,** so 130 ms at each port is already late. The thresholds were made for a queue that is passed once, and limits began after 1.5 s.
2. **The signal went blind.** A stalled feed gives no sample, and its next frame becomes its base delay. Of 120 feeds, 2 gave a sample, and it was 0 ms. In another run the
   throughput collapsed, which looked like the effect of the limits, so 30% loss was judged to be no queue, and the limits ended.
3. **Failure handling doubled the watched traffic.** While a queue grows, heartbeats arrive less often, and every peer is late. Takeovers, changes of source and copies
   for the standby raised the urgent lane from 46 to 110 MB in 2 s. The watched video then no longer fit, whatever the limits.
4. **Two nodes were always degraded,** never the same two for long. Their load made the next two the slowest.

## Changes

Percent on time, for MTUs of 1,500 and 60,000.

| change | 300 cameras; 21,000 and 9,000 | 450 cameras; 28,000 and 11,500 | 450 with stalls; 33,000 and 14,000 |
| --- | --- | --- | --- |
| none | 21, 18 | | |
| The delay that the heartbeats to all peers share starts the lowest limit at once | 29, 46 | | |
| + lateness and suspicion follow that delay; no copy for a late replica under limits | | 89.1, 94.7 | 90.7, 98.4 |
| + a saturated node reports no peer as slow | | 97.4, 97.6 | 98.4, 98.2 |
| + 150 ms more for stalls; most nodes in place of four in five; deeper cuts | | 98.1, 95.0 | 98.4, 99.3 |

Switching single changes off, on another seed, for 11,500 with the large MTU and 33,000 with stalls:

| version | on time, % |
| --- | --- |
| all | 94.3, 99.7 |
| without the longer lateness and suspicion | 47.0, 64.7 |
| without the rule against copies for a late replica | 97.6, 98.2 |
| without updates ahead of the interval | 96.5, 99.9 |

The first is essential. The rule against copies gained nothing that we could tell from noise, and was removed. Updates ahead of the interval show no gain in this
pair. With the small MTU they and the rule for two samples had lowered the late frames of the onset from 1,400 to between 220 and 530, so they stayed.

Nearly all remaining late frames are captured in the first 2 s after the step. Where most packets are the cameras' own, only the cameras can stop them. The
queue is then full 0.3 s after a step to 1.7 times the capacity, and a limit needs about 0.7 s to pass it and take effect.

## What failed

- **Pacing the batched and bulk lanes** with `SO_MAX_PACING_RATE` while the port has a queue. Four onsets had 450, 0, 340 and 2,330 late frames with it, and 220, 530, 490 and 1,420
  without. In one, a feed stood still for 4 s, probably behind its own unwatched frames in the paced lane.
- **Starting on any port delay of 60 ms.** That had four kinds of false start, each with its own correction:

  | cause | harm, as the p99 delay of acknowledgements | correction | after |
  | --- | --- | --- | --- |
  | A crowd's keyframes | `crowded-ports` 12 s | 150 ms do not count where viewers yield first | 1.0 s |
  | Two pauses of a process in a row | `noisy-hosts` 3.1 s | Round trips during a pause do not count | not measured alone |
  | The cached GOP of one join on a port of 100 Mbit/s | 4.8 to 6.1 s on 2 seeds of 7 | Limits end with a delay that has not grown | 0.9 to 1.3 s |
  | 40 ms more on every route between nodes | 18.8 s | A delay that has not grown is tolerated at its source | 2.5 s |

  With 60 ms of jitter on every route it is still 7.9 s, against 1.3 s before all this and 19.4 s before the correction.
- **A verdict on the route in each scope.** Scopes reset each other, so the tolerance was lost and the limits restarted. It is now made once, by the node that measures the delay.
- **Ending limits when the throughput is under 60% of the budget.** A node's limits held the throughput of everything down, that scope ended, and the other cameras sent their
  backlog at once, every 8 s. The budget must now also cover what the cameras capture.
- **Letting the budget of everything grow behind the nodes' own limits.** It reached three times the throughput. When a node's limits ended as a burst, its cameras flooded all ports.
  A congested node now holds that budget at the capacity, and nothing counts as a burst within a known shortage.

## Result

| scenario, percent on time | d86716cd | 3ca4d82e, with the last correction |
| --- | --- | --- |
| `packet-limit` | 97.81 | 99.67; 98.84 with seed 42 |
| `packet-limit-jumbo` | 98.26 | 99.79 |

These are single runs on the busy host. Nearly all late frames of 3ca4d82e are in the first 4 s of the overload. On an otherwise idle machine, with an overload of 35 s and seed 8203, the two had 99.31 and 99.53%.
With seed 8202, while that machine's host took a tenth of its CPU time, they had 95.62 and 99.04%.

## The virtual machines have a queue for each sender

We had assumed one queue for each host. The county on nine virtual machines, with the first changes above, had 92.1% on time and a median delay of 428 ms. The port delay was 1 to 10 ms.

A second run logged every signal, and forced the lowest limit for 16 s. Its hosts had less CPU time stolen. Under 0.1% of its frames were late until the limit ended. In the 10 s of backfill
after that, the median delay to the edge was 130 to 1,200 ms on the nodes that we looked at, and no limit started. Earlier, one node had a median of 175 ms while its heartbeats had 4 to 24 ms.
The tunnel keeps a queue for each pair of hosts, as `fq_codel` does for each flow. Small flows pass, and the others wait unequally. The controller took that spread for weak radio
links, and raised its threshold by twice the spread.

Among a hundred paths, the spread that radio links cause hardly changes: it was 1 to 5 ms in these runs. A rise of the spread is therefore a signal of its own. The simulator has no such port, so
only a unit test and the virtual machines exercise it. [packet-rate-on-hosts.md](packet-rate-on-hosts.md) has the runs.
