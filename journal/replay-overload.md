# Many replays at once

## Problem

With 300 replays on nodes that share two cores, live pictures aged by seconds, and some replays called stored footage
`unavailable`. Replays ran at full speed, and Go schedules their goroutines like those of live video. A node whose
answer timed out counted as down.

## Decision

An answer is `unavailable` only if the silent nodes are down. Otherwise it is a retryable error.

All reads of a node share one byte rate, which halves whenever a 20 ms timer fires over 5 ms late. The holder is paced
as well as the reader, because it would otherwise fill each socket's buffers at full speed. A lower fixed limit on
concurrent replays was not tried: a slow client would hold a slot while it uses no CPU.

## Measurements

`scenarios/disk-loss.json` with 3 nodes, 60 cameras, 15 viewers and 55 s, and as its only events two bursts of 300
replays of 25 s. `taskset` confined the nodes to 2 of the 8 cores of a VM that other jobs kept busy. The runs did not
alternate, and each row is one run. The first release carries no audio.

| Version | On time | Picture age p99, max (ms) | First frame p99 (ms) |
| --- | --- | --- | --- |
| First release | 99.875% | 935, 2,069 | 1,392 |
| Frames paced | 96.997% | 2,107, 3,161 | 3,170 |
| Also starts and new streams; first frames over HTTP/2 | 100.000% | 280, 557 | 601 |
| The same, second run | 100.000% | 265, 492 | 541 |

Pacing only frames failed, probably for two reasons that were changed together. A burst spends its CPU on TLS handshakes
and seeks. And the rate fell only while it was used up, which a saturated CPU never achieves.

Three more runs were invalid because other jobs delayed the simulator by seconds: one without pacing (82.8% on time), and
two of the final version at a load average near 100, in which live video suffered too. No run had an `unavailable` gap.
In the worst, 27 of 600 replays got a retryable refusal.

## One node stopped, the others overloaded

With four nodes on one core beside 10 to 100 busy loops, replays after a graceful stop all succeeded. With 300, the three running nodes refused
all six, after 5-11 s each. Round trips exceeded 300 ms, so every peer was suspected about once a second, and a suspicion canceled each
request to it. With one node down, every other answer is needed. Pausing each node at random for up to 2.5 s, half of the time, gave the same refusal.

A first attempt still ends at a suspicion, which keeps the failover from a paused holder fast. A retry goes to suspected nodes too, and lasts
until the node is down: unreachable for 2 s, and reached by no peer. The first version gave only retries of reads that rule. Any frame reset the retry count,
so six replays a node had not ended after 7 minutes. With the rule on the last holder of each attempt, all six replays beside 300 loops succeeded,
in 26-47 s (one run).

## Queues instead of fixed counts

A node ran 200 replays whatever its memory, refused the next after 2 s, and refused an export beyond its memory at once. The read rate was divided by stream.
One user's script could thus refuse or starve every dispatcher.

Memory now gives the number of slots, and the rest wait. The user with the fewest slots goes first. That alone fails for long exports, because nothing is preempted: a burst
takes every slot before the second user arrives. So a user is admitted only while it has under four slots for each free one. Replays and exports have separate queues, since one
takes milliseconds and the other minutes. The pacer admits one stream of each user at a time, on the holder too.

| way to show progress | why it was not chosen |
| --- | --- |
| Informational responses (1xx) | `fetch` hides them, and some HTTP libraries take them for the final answer. |
| Wait without a limit, and poll another route | Proxies and the clients of ee665e8 give up on a response after a minute. |
| Tickets that the node keeps | They need expiry, and do not move to another node. |

A request instead waits a bounded time, and its refusal carries its position and the time at which it was first queued. Repeating that time regains the position with no state. A forged time only
wins a tie between users. A browser's download shows no error and no position, so the console waits while it creates the link, and the slot is reserved for 5 s.

A second reader found three faults. The Go client stayed at its first node although others became free, and waited a minute if that node hung. And a default wait of 45 s delayed the commands of ee665e8 that long
at each full node, so it is 10 s.

`go test ./test/api -run '^$' -bench Burst -benchtime 1x`: one user's burst on a node of 1 GiB, while another sends one request at a time. Three alternating runs on a busy host:

| | refused of the burst | the other user's refusals | its median time, ms | its longest, ms | all done, s |
| --- | --- | --- | --- | --- | --- |
| 1,000 replays, before | 728, 797, 779 | 2, 0, 1 | 448, 6,360, 628 | 3,518, 6,360, 2,266 | |
| after | 0, 0, 0 | 0, 0, 0 | 28, 27, 94 | 155, 541, 1,011 | 4.0, 4.8, 31 |
| 200 exports, before | 196, 195, 196 | Its only request, each time | | | |
| after | 0, 0, 0 | 0, 0, 0 | 76, 70, 166 | 96, 91, 1,165 | 2.6, 2.5, 9.0 |

The last run had a load average of 106 on 32 cores, at which the pacer is meant to slow reads.
