# Stalling voters after the loss of a site

## Problem

On 12 hosts, of which one lost 64% of its CPU time to other tenants and two more 27%, the failover after a site's loss took 2.9 s at the median. The site was
suspected after 0.3 s, and most commits came after 2.6 s.

The first guess was a stalling etcd leader. The logs showed that the leadership had left that node 30 s earlier. But with two of six voters gone, the quorum is all
four others, and two of those stalled in turn, for 200 to 500 ms at a time. That alone should cost one stall. The rest was etcd's check of the quorum: a leader
that hears none for one election timeout, 225 ms, steps down, and the election needs the same four to answer twice within such a timeout.

## Changes

1. Each node measures the pauses of its own heartbeats, and forgets them in two minutes. A voter with 2 s of stalls, and four times those of another node of its
   domain, gives its vote to that node. The leadership moves by the same rule. One long pause counts for only 0.5 s, and uniform overload moves nothing.
   The first version took a restarted process, which has no stalls yet, for steady, and moved the leadership while a voter was cut off. On an overloaded host that added
   elections. A successor must now have served half as long as the node, or a minute, and all voters must work.
2. A member with a `failure_domain` has an election timeout of 540 ms. The mesh already replaces a failed leader after about 300 ms, so etcd's own timeout is only
   the fallback. Clusters with no domains keep 225 ms. The choice follows the node's setting, because the first member starts before the cluster has its shape.
3. While only four of six voters answer and one of them stalls, a silent voter is removed after 2 s. Three of five are then a quorum. Doing that after every loss
   of a site would make each brief outage rebuild two members, and would weaken a restart after sites fail one after another. It was not measured by itself.

## Measurements

12 local nodes in three sites 20 ms apart, with 300 cameras. Two voters of different sites are paused for 200 to 500 ms, about half of the time, and the third site
is paused. One run each, side by side on a busy host; the runs marked * had a simulator lag over its limit. Percent on time, and the p99 of the peak picture age in ms:

| the stalls start | before | changes 1 and 3 | and 540 ms | and 900 ms |
| --- | --- | --- | --- | --- |
| 15 s before the site's loss | 96.9*, 3,824 | 99.93*, 1,648 | | 99.37*, 2,065 |
| with it, pattern 1 | 93.5, 4,002 | 94.4, 3,871 | | 99.13, 3,437 |
| with it, pattern 2 | | 94.6*, 4,039 | 99.97, 1,570 | 99.88, 1,765 |
| with it, pattern 3 | | 91.3, 3,949 | 99.86, 1,763 | 99.89, 1,802 |
| no stall, and the leader's site is lost | | 100, 1,161 | 100, 1,123 | 100, 969 |

In the first row both votes had moved about 10 s after the first stall. The remaining peaks include the cameras of the stalling nodes themselves.
540 ms is as good as 900, and costs less where only etcd's timeout helps, as at a restart of all nodes.

## A forced election that fails

With the longer timeout, a failed forced election costs 540 to 1,035 ms. One `site-loss` run on a disk shared with the video looked like that: the campaign began on time, and the
first read returned after 775 ms. A voter can append the old leader's last entries after its log was read, and then refuses the candidate. That cause was not confirmed.

Repeating the campaign blindly would cancel an election that only waits for a slow fsync. The logs are therefore read again every 100 ms, and the request goes to the same
candidate, which ignores it while it campaigns, unless another log is newer. Its gain in `site-loss` was not measured.

## Two smaller causes in the same run

- A node stopped reporting a slow peer while it suspected it. Each time that a stalling node returned, it therefore counted as healthy until the next heartbeats.
  The report now outlasts a suspicion.
- Every node made one request to each of two voters for each commit. Under sustained commits it now polls each 20 times a second, unless a caller waits for a revision.
  Neither change was measured by itself.
