# The county on nine virtual machines

## Question

With ee665e8, the whole county on nine hosts had 30-83% of its frames on time while the CPUs were 40% idle, probably because the hosts' tunnels could not pass more packets.
An emulated limit on one machine reproduces such a collapse, and the fix holds there. Does it hold where the limit is real, and not of our own making? Only those hosts can tell.

## Runs

`county` with direct landing and no node fault, on 9 node hosts and 20 load hosts of 8 vCPUs. Each host's network is a tunnel with one thread in user space, so stolen CPU time cuts
its capacity directly. Each column is one run on other hosts, whose speed differs more than the versions do. All three runs were valid and had no violation.

| | 1 | 2, diagnostic | 3 |
| --- | --- | --- | --- |
| commit | 522d40fd | a little later, with traces | 368bcec0 |
| what it had | the port delay | the same | the rise of the spread, too |
| load | steady, 45 s | 50 s; the lowest limit was forced for 16 s | 50 s; 800 dashcams lose their tower for 5 to 10 s |
| on time (ideal sender), % | 92.13 (99.88) | 98.34 (99.89) | 96.80 (97.21) |
| the same for `bodycam`, which has no outage | 96.13 (99.73) | 99.04 (99.74) | 99.87 (99.74) |
| delay p50/p99, ms | 428/1,905 | 115/1,252 | 140/832 |
| frozen, % | 12.9 | 3.4 | 4.6 |
| epoch changes | 1,587 | 2,837 | 3,430 |
| drain, s | 61 | 24 | 28 |
| stolen from the median and the worst node host, % | 20, 50 | 4, 43 | 7, 29 |

Run 1 missed 99%. Limits covered a quarter of the unwatched cameras, while the five steadiest nodes carried nearly all watched video and up to 120,000 packets a second.

Run 2 told us why, and is no result: [packet-rate.md](packet-rate.md) has its traces. The watched video alone fits easily, in about 50,000 packets a second. The tunnel has a queue for each sender, which no heartbeat shows.

In run 3 the hosts passed 95,000 packets a second at the median and 117,000 at most, and every node had a shortage at some time. The result is within 0.4 points of the ideal sender's.
`bodycam` can exceed that, because its encoders adapt.

## What is left

- Run 3 had better hosts than run 1, so the step from 92% is not the gain of the change alone. No run of the final version had hosts that lose half of their CPU time.
- Two nodes were degraded in turn during run 3, which probably caused most of its epoch changes. A queue for each sender delays no heartbeat, so it does not make a subcluster count as saturated.
