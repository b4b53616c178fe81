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
