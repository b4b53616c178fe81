# The control state with 100,000 cameras

## Problem

With two records of about 200 bytes for each camera, the state is 45 MB. Three things handled all of it:

- After any commit, each node sorted it under the mirror's lock, encoded it, and wrote it to `state_directory` and to every data directory.
- At each start, and each time that it regained the quorum, a node fetched it from two voters, to prove that etcd continues the mirror's history. So did a node that
  fell behind the voters' 4 MiB of changes, which is half of the takeovers of one site.
- Without a quorum, as after a power failure, every node copied it from the node with the newest revision.

## Journals

Each file is now a snapshot followed by groups of changes, and is rewritten at twice the snapshot's size. A tracker in the mirror collects the changed keys for each file.

A second file for the changes would have left the old format untouched. But a copy of the directory, or a reader beside the running node, could then pair a snapshot with
the wrong changes, and an older release would have opened the stale snapshot without a word. One file keeps the atomic rename. A damaged record ends the journal, and the
rest is an earlier state, which the restart rule already tolerates.

## Catch-up

| option | verdict |
| --- | --- |
| Compare only the last commit | Two histories can agree on one commit. |
| A rolling digest for each revision, on the voters' mirrors | It makes a mirror, not etcd, the witness. After a power failure no voter has the digest of the others' revision, so all fetch everything just then. |
| Digests of 1,024 buckets | With 2,000 changed keys nearly every bucket differs. |
| **The changed entries, and an 8-byte hash of each other one** | It needs no history, shows deletions, and gives the old check the same snapshot. It is 1.6 MB. |

Only the last was built. A voter shares one read of etcd among the nodes that ask at one time, and a node asks one voter. The change log keeps a minute of changes, up to 64 MiB,
and answers in parts of 2 MiB.

## Measurements

`go test ./internal/cluster -run '^$' -bench LargeFleet -benchtime 4x` with `GOMAXPROCS=4`: three voters and a node with six data directories, in one process. Old and new
alternated three times on a busy host, so the CPU times and bytes count more than the wall times. The bytes include those written to sockets.

| operation | before: CPU ms | MB | wall ms | after: CPU ms | MB | wall ms |
| --- | --- | --- | --- | --- | --- | --- |
| one commit, copied on every node (the journals) | 2,368-2,755 | 436 | 1,095-1,685 | 9-25 | 0.007-0.015 | 6-78 |
| one node regains the quorum (the catch-up) | 2,159-2,264 | 112-137 | 817-876 | 667-736 | 1.7-14.5 | 548-610 |
| that node restarts (both) | 8,092-9,419 | 486-536 | 3,638-4,007 | 6,581-6,815 | 292-310 | 2,605-2,655 |

A restart still reads each copy twice, and writes each once, because a process appends only to a file that it has written itself. The regained quorum is mostly etcd's
read of all keys on the voter.

## Probes

A node whose etcd lacked a voter probed all nodes every second, which after the loss of a site is every node. It now probes its subcluster and the voters. Only the leader, a
member without one, and a node that has lacked the quorum for 2.5 s probe all. That was not measured by itself.
