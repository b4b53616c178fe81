# Time to a replay's first frame

## Problem

`disk-loss` starts 20 replays of a minute at once and allows 200 ms to the first frame. The first run took 250 ms.

## Changes

`BenchmarkConcurrentReplays` reproduces the burst. The table gives the slowest of the 20 replays in each run, in ms.
Versions within a series ran alternately, on an 8-core VM that other jobs kept busy.

| Version | Series 1 | Series 2 |
| --- | --- | --- |
| First | 74, 140, 126 | |
| Reused read buffer | 134, 161, 112 | |
| And direct reads | 122, 202, 130 | 229, 256, 109, 157 |
| And priority for starting replays | | 67, 83, 47, 53 |

The guess was that allocation and the page cache were the cost. Neither change shortened the time; they stay because
they produce less garbage and give all reads one path. The cause was that the replays that started first ran at full
speed and took the CPU from the others. A replay now requests four frames, then waits up to 100 ms for its node's other
starting replays. A single replay never waits.

Replay also fetched every camera's status first, to classify gaps. It now does so only when a gap depends on it. The
benchmark does not include that fetch, so its gain by itself is not known. With all changes, `disk-loss` took 79 ms.

## While a site hangs

In `region`, the slowest replays took 1,210 ms. The nodes were not the cause. A client whose first node hung tried one more node every 300 ms, and a third of them hung. Sending
the request itself to several at once would multiply the work of every slow search. The client now races health checks to six nodes, and sends the request to the first that answers.
