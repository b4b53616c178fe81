# Freeing space in shared segments

## Problem

A segment mixes cameras with different retention periods and holds. Space must really be freed, and a hold may keep at
most twice its bytes.

## Options

The costs of the rejected options are computed, not measured.

| Option | Cost |
| --- | --- |
| Delete a segment when all of it has expired | One held camera keeps 143 times its bytes. |
| A segment stream per retention period | An fdatasync per period and disk; holds and later rule changes remain unsolved. |
| Always copy the survivors | Up to 54 MB/s more per disk for each distinct period. |
| Always punch holes | No copying, but a 3 kB extent of a 50 kbit/s camera keeps up to 8 KiB. |

We punch holes when that leaves at most 1.25 times the valid bytes, and copy otherwise. On three real nodes, a hold of
5 minutes (56 MB) in 1,320 MiB of footage left 58.6 MB per copy, index included.

## Where a hold starts

A hold needs the keyframe before its start. The first version looked for it in the local store. After a failover, a
node whose footage ended 20 s before the hold could not know that later keyframes existed, and a hold of 7 s kept 18 s
before it. Taking only the newest local keyframe is not enough either: one node would keep a GOP that the other
deletes, and repair would copy it for ever. The keyframe is now looked up in the whole cluster.
