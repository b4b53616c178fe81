# Camera registry and lists

## Problem

An import of 4,000 cameras must be checked whole, finish in 10 s and be safe to repeat, while names stay unique across
nodes. 600 consoles poll the camera list, and every route must stay fast with 40,000 cameras.

## Unique names

A key per name would add a conditional write per camera and a third more rows in every node's memory. Instead each change
rewrites one allocator row conditionally, after the node has caught up, and checks names against its cache. Registry changes
are then serial across the cluster, which costs nothing at the rate at which administrators make them.

A commit holds 5,000 cameras, so the county's import is atomic and a larger one stays under the store's 8 MiB limit. Stream
keys exist only in the response, so an interrupted import returns the keys of its finished commits, and the command opens its
keys file before it sends anything. It appends to that file: printing the keys would have let a repeated
`import > keys.csv` erase them.

## Spreadsheets

Of 51 generated variants of one CSV file, 36 gave the clean result at once, 9 were refused with a message, and 6 differed as
their content did. Three findings led to changes. Names with emoji joiners were refused, and are now accepted. A group typed
in full-width letters became a second group, so text is now normalized to NFKC. `patrol.` silently became a new group, which
is also a legitimate name, so the result now lists new groups.

## Measurements

`go test ./test/api -run none -bench Interfaces/40000 -benchtime 5x`: three node processes, HTTPS, 40,000 registered cameras
of which one streams, on a shared 8-core machine at a load average near 65.

| operation | mean |
| --- | --- |
| First import of all 40,000 | 6.0 s |
| Whole list, built for the request | 64 ms |
| Whole list, shared for 1 s | 54 ms |
| Page of 50; sorted by last contact | 7 ms; 13 ms |
| Status | 13 ms |
| One camera by name | 9 ms |
| `fieldcam camera list` | 397 ms |

The shared list gained less latency than expected: the five requests include the one that builds it, and the client's time
to receive and decompress it. It stays because it bounds a node's work to one list per second for each set of groups, however
many consoles poll.

Two faults showed in this run and were fixed after it, without a new measurement. A lookup by name scanned the whole list.
The sort after each change held the lock that a viewer's join needs.
