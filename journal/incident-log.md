# The incident log's index

Alerts and bookmarks were indexed by camera, so a search across cameras had to decode audit events. The audit log's own text search
takes 1.0 s for a million events, and orders them by creation and not by marked time. The target is 300 ms.

| option | result |
| --- | --- |
| A trigram index | Not built: about 60 more keys for each event, on every node. |
| All texts in memory | Not built: about 100 MB for each million events, and a load at every start. |
| One key for each event, with its folded text as the value, scanned newest first | Chosen. |

The keys are in eight partitions by camera. One unit reads one of them, and other searches read all in parallel. The guess was that eight
cores would then be eight times as fast. They were no faster than one (167 against 156 ms): 94% of all lock waits were in Pebble's block cache,
into which a scan inserts each block. Larger blocks halve the time, and the scan still does not scale with cores.

`BenchmarkSearchIncidents`, a million events, 100 results, `GOMAXPROCS` 2, no cgo, files in the page cache, a busy host. Mean (maximum) of 20, in ms:

| search | 4 KiB blocks | 16 KiB blocks |
| --- | --- | --- |
| rare text | 200 (325) | 114 (176) |
| ten quiet cameras | 217 (266) | 92 (110) |
| one unit | 39 (57) | 36 (42) |
| common text | 2.7 (4.7) | 6.6 (12) |
| one day | 2.3 (3.7) | 7.8 (14) |

Point reads pay for it: an audit search by user takes 4.4 ms in place of 1.8.

An earlier release does not write the index. The database counts the events that the index covers, and a difference from the event counts
starts a backfill: 52 s for a million events. It runs in the background, because a node must not start that late, and searches say so meanwhile.
