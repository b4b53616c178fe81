# Letting GOMAXPROCS follow the demand

## Problem

The Go scheduler took a tenth of the nodes' CPU time in `region`, and a third on an idle node. An execution trace of `quarter-county-direct` showed 814 starts of an idle processor
per node-second. In 436 of them the thread found nothing to run: while a processor is idle, a goroutine that becomes runnable wakes a thread, and that one wakes the next.

## Design

In each tick the loop read the numbers of running and runnable goroutines, and of those in system calls, from `runtime/metrics`. `GOMAXPROCS` was one more than the demand that had lasted
four ticks, at least two, and fell again after 128 ms. The code is commit 129013af. **It was removed.**

## Gain

A third of `region` on nine nodes, with the variants side by side on one busy host. Compare only within a row.

| fixed at 5 | variant | node cores, fixed | node cores, variant |
| --- | --- | --- | --- |
| data on tmpfs | fixed at 2 | 2.29 | 1.95 |
| data on ext4 | fixed at 2; at 3 | 2.28 | 2.00; 2.14 |
| data on ext4 | following the demand, two earlier rules | 2.13 | 2.05; 2.02 |

Fixed at 2, `quarter-county-direct` at 0.6 of its size gained about 3%. `perf` had put only half of these gains in the scheduler.

## Why it lost

Each change stops the world, which waits for every running thread. On a host that lacks CPU, some of those have no core, and the only spare processor may belong to such a thread.
`tower-outage` ran beside the unchanged build at a load average of 100 on 32 cores:

| | fixed | following the demand |
| --- | --- | --- |
| each node's stall time, s | 0.11, 0, 0.07 | 0.45, 0.52, 0.88 |
| epoch changes | 15 | 202 |

That build also had the other changes of [cost-at-the-limit.md](cost-at-the-limit.md) up to the outside lanes. A rule that returns to all processors after a late tick would have kept the gain on
quiet hosts only, at the price of one more timer. A change also waits for a running garbage collection, and a larger `GOMAXPROCS` can empty every `sync.Pool`.
