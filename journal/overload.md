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
