# The takeover through etcd, for a whole site

## Problem

A site's loss ends two thirds of all pairs at once. Each needs a read and a commit, which cross between sites, in an etcd that all nodes share. A watched
camera has about 1 s for that and for its handshake. The question was how short this path gets with its order unchanged: read, seal, commit.

A trace of `region` at a fifth of its size showed where the time went, counted from the first suspicion on any node. The watched cameras' reads began after
69-151 ms. Until then the survivors waited for every other node to suspect the failed one too.

## Changes

`go test ./internal/sim/deterministic -run '^$' -bench SiteTakeover -benchtime 40x` hangs one of three sites, in virtual time. It has 24 nodes in two
subclusters, and about 320 watched cameras whose owner is hit. Its etcd takes two round trips between sites for a request, and has no election. Figures are p50 / p99 in ms from the fault.
Each row adds to the one above it.

| change | commit, no delay | commit, sites 20 ms apart | peak picture age, 20 ms |
| --- | --- | --- | --- |
| none | 299 / 337 | 378 / 415 | 605 / 738 |
| a peer that finds the node late counts as not reaching it | 273 / 311 | 336 / 421 | 574 / 787 |
| the read starts when the partner is late | 262 / 299 | 288 / 380 | 547 / 817 |
| the same, with no viewer on the failed site | | 288 / 376 | 519 / 767 |
| no late node becomes the new replica | 257 / 296 | 284 / 326 | 513 / 642 |

The limit for this design is the suspicion, at about 250 ms, and half of a commit, which is 25 ms here.

**Late peers.** The nodes' ticks have different phases, so the last of eleven suspects a node up to 100 ms after the first. On a voter, the election waited for
the last of 59. Heartbeats now list the peers that are late, which every node knows 150 ms before any suspects. Unwatched cameras keep the old rule, so that a
false suspicion moves few cameras.

**Reading ahead.** The read shows a quorum, so that no working pair is sealed in vain. One that starts after the partner fell silent shows that as well as one
after the suspicion. It gains nothing if the leader has failed too. It costs one read a second for each peer of a node that keeps being late.

**A site that is cut off.** Its nodes still hear each other, so none counted as partitioned, and owners acknowledged packets until the suspicion. A node
that misses most of its links now answers the watched cameras of a late member with a Reset. That cut their peak age from 620 / 899 to 554 / 832 ms, and with
the last row above it is 541 / 725.

**Pacing.** Background requests are small and few, and wait for the node's watched ones. We did not measure this by itself. In one run of `region` on a busy
machine, 738 watched cameras were committed 56 / 203 ms (median / last) after the first suspicion, and 1,921 others after 328 / 547 ms.

**The start-up wait.** After a power failure with one site dark, takeovers waited 2 s for the absent nodes. The wait now ends when no node has arrived for 750 ms.

## Real runs

On a quiet machine of 32 cores. Figures are the peak picture age after the fault, p50 / p99 in ms.

| scenario | data on | runs |
| --- | --- | --- |
| `region`, whose hung site has no leader | ext4 | 509 / 740, 569 / 814 |
| `site-loss`, whose hung site has etcd's leader | ext4 | **1,584 / 2,294**, **1,990 / 2,767** |
| its first 13 s, with a hang of 5 s | ext4 | **1,637 / 2,026**, **1,710 / 2,357**, 673 / 1,111 |
| the same | tmpfs | 617 / 1,172, 660 / 1,149, 626 / 1,310 |

The phases of the runs on tmpfs, in ms from the first suspicion, which comes about 250 ms after the fault:

| step | half | last |
| --- | --- | --- |
| suspicions | 23-59 | 58-89 |
| the election starts | | 78-84 |
| the watched cameras' reads, which began before the suspicion, are answered | 160-165 | 169-180 |
| about 350 watched cameras are committed | 190-214 | 222-462 |
| about 980 others are committed | 276-334 | 370-593 |

On ext4, all nodes' video shares one disk with etcd's log, at 750 MB/s. In both slow runs that we traced, the election started on time, and the first read was
answered only after 775 and 987 ms. In one, a 4 kB `fdatasync` beside the nodes took 120-450 ms. In the other it took at most 14 ms, so we infer that the forced
election failed and etcd's own timeout followed. An election that needs all four remaining voters is the weak step of this design, and no change in the coordinator shortens it.

After forced elections got a retry, at commit 47bd68ce:

| scenario | data on | peak picture age | other |
| --- | --- | --- | --- |
| `region` | ext4 | 481 / 883 | 7.83 cores |
| `site-loss` | tmpfs | 668 / 1,022 | |
| `site-loss` | ext4 | **2,134 / 3,017** | Invalid: the host was starved. The retry's gain on ext4 is therefore unknown. |
| `county-failover` | tmpfs | 463 / 888, 456 / 1,091 | 395 and 396 cameras per core. A third run, on the starved host, was stopped after 150 s. |
| the same at ee665e8, alternating | tmpfs | 470 / 1,100, 427 / 934, 451 / 909 | 384-391 cameras per core |

## Wrong guesses

- The first two changes raised the p99. A takeover that starts at the first suspicion finds the failed site's other nodes still reachable, and chose them as
  replicas, which cost a second takeover.
- Ignoring late peers made a slow node trust nobody, since all its peers look late. It then replaced a healthy replica at once, and lost its cameras before the new
  one knew the live position. `TestSlowNodeCausesNoGap` had gaps in 4 of 2,000 seeds, against 1 before. With the rule that half of the peers must be on time,
  and no rebalancing onto a late node, it has 1 again. In that seed a rebalancing promotes a node in the instant in which it slows down.

## Considered and not built

- Omitting the read. The compare-and-swap alone is safe, but a stalled majority would then seal working pairs, and reading ahead gains the same time.
- Letting the new owner serve the replica's followers without a new subscription. The subscription's round trip overlaps the handshake, which is longer.
