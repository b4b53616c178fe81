# A severe lack of CPU

## An endless ack loop

One `overload.sh` run of 357f928 had 31% on time, a peak RSS of 28 GiB and 1.6 million violations, and its logs were lost. We suspected a
queue with no limit, retained buffers, a starved collector or a full disk. It was none of them.

Three nodes with 401 cameras got a fifth of a core for 20 s. Memory stayed under 600 MiB, and then one node grew by 500 MiB a second
*after* its CPU returned. Each of three goroutine dumps had a shard in `sendPackets`.

An ack's block assumed two bytes per arrival, and arrivals over 0.5 s apart take three. Repeated arrivals then filled the block,
the newest stayed unreported, and another ack was due at once. In 8e56d09 five acks expired the repeats. Once acks within 30 ms no
longer counted, nothing ended the loop. A block now gives up repeats until the unreported arrivals fit.

The lost run's violations were probably `recording_gap`: 1.6 million is about the number of frames captured after the overload began.
With the fix, runs with 15% to 50% of a core, also on a disk that was full up to its reserve, had no violation and at most 646 of 1,024 MiB.

## Late frames

The histories put nearly all late samples in the first 3 s. Limits start after about 1 s, and the unwatched video that is queued by then
takes another. Watched frames waited behind it in the UDP socket. They also waited at each hop for a time slice, since the
loop of each node had started up to 11 workers on two thirds of a core.

1,600 cameras on two cores of one VM, percent on time, one run per figure. The 6 s runs were three at a time. The 20 s figures marked *
are from a 27 s copy of the scenario, side by side.

| design | overload of 6 s | 20 s |
| --- | --- | --- |
| none of these | 99.80, 99.88, 99.01 | |
| The edge drops unwatched video that a poll left in the socket for 32 ms | 99.98, 99.48, 99.95 | 98.64* |
| + one worker more than the cores in use | 99.77, 99.99, 99.95 | 99.40 |
| + the poll interval counts as a wait for the shards | | 99.98* |

With all three, the whole script gave 99.97, 99.98 and 99.98% on a quiet host, with seeds 14, 5151 and 6203.

The worker limit without the last row is harmful. The controller's sign of a lack of CPU was its wait for a shard's mutex, which the surplus
threads had caused. Without that sign the limits ended during the overload, after 5 and 12 s in two runs.

Starting limits after one interval, and smaller batch steps in a late poll, were tried only on a busy host, whose noise hid any gain.

## Beyond the capacity, with three members

`quarter-county` for 27 s, with the three nodes on one core for 20 s of it. The load is the cores that they used just before. One run each, three at a time, on a busy host.

| version | 1.6 cores | 1.8 cores | 2.0 to 2.3 cores |
| --- | --- | --- | --- |
| 69c46fe9 | | 92.2% | 59.3% |
| The first limit on viewers' bandwidth | 79.2% | 56.5% | 30.1% |
| The same code with that limit off | 99.87% | 99.91% | 86.2% |
| The corrected limit | | | 86.5% |
| + 250 ms longer timers for watched cameras under the lowest limit | | 96.3% | 99.87% |
| The same, for cameras with a low rate | | | 99.76%, and 86% at the full rate |

- **The limit on viewers** took a lack of CPU for a full port, and left a third of the feeds with keyframes only.
- **Watched cameras sent their video 1.6 times.** With every unwatched camera at the lowest limit, the nodes received 520 Mbit/s for 325 captured. Polls were 100 to 200 ms apart, so
  acks were late, paths stalled, and their packets were sent again on the others. The sender's own allowance for late acks decays within 200 packets. A limit at the minimum now holds it at 250 ms.
  A real outage of one modem is then repaired that much later.
- **The onset decides the rest.** In the run with 96.3%, limits began almost 2 s after the step, and the backlog took 4 s to clear. The controller discards up to 1 s of evidence as a pause of the
  process, and then took one lower sample for a queue that drains. The second no longer applies while most nodes lack CPU. The first stays, because hosts that stall need it.

Single runs of the final rules, by the load in cores:

| machine | version | 1.3 | 1.7 | 2.2 | 2.3 to 2.4 |
| --- | --- | --- | --- | --- | --- |
| the busy host | 69c46fe9 | 100% | | | |
| | d86716cd | | 99.81% (1,000 cameras) | 78.1% (1,250) | |
| an idle AMD EPYC | 3ca4d82e | | | 97.96% (800) | 58.8% (1,000), 32.2% (1,250) |

The load in cores is a rough measure: a node that has CPU to spare polls more often, and the same 1,000 cameras took 1.7 to 2.3 cores on the busy host. Five more runs on the EPYC, with
d86716cd and 3ca4d82e, lost 220 to 480 s of CPU time to its host. They had 25 to 99% on time with 800 or 1,000 cameras, three missed their drain limit of 55 s, and several did not finish in 110 s. They are no measure
of the nominal load. We have no clean, repeated comparison of the two versions.

When the watched video alone does not fit, cameras with a low rate fall to it, the least watched first. Without one, all feeds are late together. Stopping the least watched would keep the
others live, but takes a picture from a dispatcher who could have had it 2 s late. We did not build that.

## Too little memory

Three nodes, and cameras that start with a backlog of 10 s. One run each.

| `memory_mib` | cameras | feeds | on time | uplink bytes | peak RSS, MiB | drain, s |
| --- | --- | --- | --- | --- | --- | --- |
| 256 | 600 | 600 | 99.87% | 1.80 | 221 | 60 |
| 192 | 500 | 1,600 | 21% | 2.33 | 212, over the budget | 53 |

Both recovered, and lost no frame. In the second, the reorder buffers counted about 30,000 refusals a second, the inboxes overflowed, and the `shortage` alarm showed after about 6 s.
A full reorder buffer is no signal of the controller, so what it refuses crosses the modems twice.
