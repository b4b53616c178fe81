# The cost of the whole county

## Problem

`quarter-county` reached about 600 cameras per core, and `county` about 390 of its 480. **It still misses that target.**

## Where the difference is

The method and the unit, µs per camera-second, are those of [frame-cost.md](frame-cost.md). The target is 2,083. One quiet
host ran `quarter-county-direct` on ext4, and `county` on tmpfs with its events compressed into 13 s.

| cause | direct | `county` |
| --- | --- | --- |
| store, with the kernel's work for tmpfs | 121 | 494 |
| shards, with their sockets | 786 | 919 |
| mesh reads and writes | 235 | 345 |
| viewers | 242 | 253 |
| the rest: audit pushes, inventories, statuses, scheduler | 291 | 448 |
| total | 1,675 | 2,459 |

tmpfs costs about 200, in work per page. The other 190 of its share came in the last three seconds, when allocating a page
became fifty times slower, probably because that virtual machine returns free memory to its host.

Half the county for 40 s, on a like machine, had the same step from 20 to about 1,000. It came before the node kill, with 16 GB
recorded. It made about 550 of that run's 2,830. Copies of the control state cost 70 in its last 21 s, with the takeovers.
The unshortened runs below had free page reporting off, and also cost more in their second half. That cause is not known.

## Each change by itself

Means of four alternating runs of `quarter-county-direct` cut to 12 s, on a slower host, by the stacks of each cause.

| change | before | after |
| --- | --- | --- |
| reuse the array of a fan-out cache | 19 | 7 |
| prefetch the arrivals that an ack reports | 24 | 13 |
| keep a feed's source delay in its cursor, not in a map | 12 | 3 |
| index the fan-out's streams by camera ID | 21 | 15 |
| check in each poll only the timers that cannot wait for a batch | 14 | 9 |
| all causes | 2,335 | 2,263 |

Unshortened and alternating, with seed 4417, `county` gave 375 and 392 cameras per core before, and 383 and 396 after.

## What failed

Profile-guided optimization (commit 0a0afa5) gave 441, 423, 434 and 405 cameras per core, against 451, 431, 421 and 412
without. One pair with 4,000 cameras gave 373 against 356. Relative to system calls, AES and copies, which it cannot affect,
it saved 1.9% and 2.6%. It made a build compile every dependency again, so it was removed.

The list of cameras whose timers cannot wait (commit da24e8b) saved 0.2%, and five places had to invalidate it. It was removed.

## Alternating with 8e56d09, unshortened

The county runs are of commit 9ebcc90, before the worker limit of [overload.md](overload.md). The others are of 2678ad8, and the host was
busy from the second run of the new code on.

| figure | 8e56d09 | new |
| --- | --- | --- |
| `quarter-county`, cameras per core | 289, 315, 279 | 539, 567, 554 |
| its durable ack, p50, ms | 676, 590, 675 | 614, 609, 667 |
| its durable ack, p99, ms | 1,155, 1,074, 1,123 | 1,139, 1,136, 1,294 |
| `quarter-county-direct`, cameras per core | 328, 367, 321 | 561, 531, 518 |
| its join, p99, ms | 14, 11, 14 | 27, 31, 29 |
| `county-failover`, peak picture age, p99, ms | 1,611, 1,539, 1,911 | 870, 987, 909 |
| `county`, cameras per core | 295, 299, 302 | 410, 414, 413 |
| its reconnect to live, p99, ms | 2,099, 2,012, 2,220 | 1,137, 1,200, 1,092 |
| its replay to first frame, p99, ms | 112, 81, 120 | 140, 172, 186 |
| 2,000 cameras for 20 s, cores on 3 nodes; on 20 | | 4.22, 4.14; 7.65, 8.41 |

With 2,000 cameras on three nodes, a join took 1.5 and 1.3 s at p99, against 36 and 29 ms on 20 nodes. We have not traced it. One guess is
that 667 cameras' GOPs exceed a node's fan-out cache, so that a join waits for a keyframe.
