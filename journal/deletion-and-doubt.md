# Deleting footage only when nothing is in doubt

## Problem

Retention compared a frame's stated capture time with cluster time and the camera's present group. Each of the three
can be wrong. A GPS date 1,024 weeks early, a move to another group, a restore that lacked a hold and a step of two
node clocks all deleted footage within one 10 s pass.

## Decision

`store.Expiry.Covers` decides for deletion, repair and the catalog. `recording.buildPolicy` is its only input besides
the store's own estimates.

**Estimated times** need a last trusted time and an arrival time that survive restarts, compaction and repair.

| Option | Result |
| --- | --- |
| In the frame header | Changes every format that embeds frames, released viewers' included. |
| From the segment's creation time | Repair restarts the period. One holder expires the frames, the other copies them back as new, and they never expire. |
| In the control state | Needs a quorum on the frame path. |
| In the segment's table, and passed on by repair | Chosen. 16 bytes per estimated extent, and the entry size is unchanged. |

Tables of format 1 do not say whether times are estimated. Rewriting 389 TB is not possible, so deletion reads one frame
header per run just before it would delete, and takes the file's modification time as the arrival.

**Clock steps.** Comparing the nodes' clocks misses a step of all of them. A threshold on each step misses many small
ones. The deletion clock therefore advances with the monotonic clock, at most 1% faster, and pauses when cluster time is
a minute away from it. A checkpoint in the control state carries that across restarts. A step of under 10 minutes while
no node runs is not detected.

**Groups.** Copying the period at the move would keep `retention set` on the former group from having any effect. The
camera instead records when it left each group.

## Gap states

`never_captured` was the default for any gap that the camera's backlog did not list. It now needs proof, and the default
is `unknown`. The first design trusted a status field, "every loss since T is reported". That fails when the cluster
itself loses the end of a run, so the agent stores explicit idle and loss events, and nodes keep a catalog.

A catalog that is older than a deletion made expired footage `lost` once a hold was added. Only holds older than the
catalog now count.

## Check

`go test ./internal/recording -run Evidence -model-seeds 40` passes. Of the default 6 seeds, removing the rule for
estimates fails 4, for groups 3 and for restores 1. The former default state fails all 6.
