# The archive

## Problem

Two copies of 4,000 cameras are 11.7 PB after 90 days, and a lost node leaves 49 TB with one copy for up to 59 h. A county has
an S3-compatible store, but little can be assumed of it: Garage ignores `If-None-Match`, listings may be stale, and a request that
timed out may take effect later. A year is 420 million objects, so nothing may be proportional to their number in memory or at a
restart.

Except where numbers are given, the options below were compared by reasoning and not built.

## Ordering the manifests

| Option | Verdict |
| --- | --- |
| Random names, found by listing | A node cannot know that its index is complete, so it cannot tell a gap from a stale listing. |
| A numbered log for each writer | Tombstones and additions of different writers have no order, and a deletion needs an intent of its own. |
| One numbered log, whose newest manifest is in a control row | Chosen. |

An append stores the row's manifest if the bucket lacks it, and then swaps the row. Any node can finish that step, and all versions
of a key give the same index, so a late PUT is harmless. The swap is also the intent of a deletion: it carries the conditions on holds
and rules. The row's revision tells a reader which state of the archive has the frames that a node has evicted. Nodes get each
manifest from their watch, with no request to the bucket.

Another node reads an object back *before* its manifest. Every listed object is then verified, and there is no second state.

## Objects and the key

An object is the store's extents and table, in an age file. That reuses the parser, the seek and `Expiry.Covers`, and keeps the
extents' boundaries, so both tiers start a replay and end a hold at the same frame.

The key is derived from the export key. A new random key would be missing from every earlier backup, and two restores could each
create one. age's passphrase mode is used without stretching: it is symmetric, so it also authenticates the writer, and the `age`
command can read the files.

## Reading the disks

The plan was to read 16 adjacent cameras of one disk at a time. But each upload holds a 5 MiB part, so 128 MiB allow about 21 in
all, and half of a disk's cameras are the other holder's to upload. By calculation one such pass gives 64 MB/s, and 500 cameras
need 94. Fewer cameras on more disks cost seeks and gain throughput. On eight emulated spinning disks, with 1,000 copies arriving
and scrubbing on, one run each on a busy host:

| Uploads | Disks at a time | Scheduling | MB/s |
| --- | --- | --- | --- |
| 16 | 4 | Groups in turn; a manifest blocks the next group | 70 |
| 16 | 8 | The same | 78 |
| 16 | 4 | Each goroutine has a disk of its own | 75 |
| 20 | 5 | The same | 94 |
| 21 | 7 | The same (chosen) | 111 |
| 24 | 8 | The same | 111 |

The first two rows are of three nodes, and the others of one pass on one node. The chosen row gives 126 MB/s without scrubbing, and 162
with commits of 1 s. Three nodes with objects of a minute reached only 88 while the host's load average was 85, and fell behind.
With objects of five minutes, capture to archived took 303 s at the median and 546 s at p99.

With 16 parts on the Go heap, a node's peak RSS rose by 304 MiB, and the guess was that the collector tripled them. With 21 parts
in mapped memory it still rose by 274, or by 111 in a run that left out the final replays. The peak without an archive varied
from 1,414 to 1,947 MiB, so these runs prove neither the guess nor the gain.

## Memory

A model in virtual time runs the real uploader and store on the eight emulated disks, beside the I/O of commits and scrubbing. Its
bucket takes 3 ms a MB to fill a part and 60 ms to send it. For the chosen row above it gives 109 MB/s, where 111 were measured.

A part is half full on average, so the uploads now share a budget of bytes. With objects of about two minutes, one run each:

| Uploads | Disks at a time | MiB for parts | Other changes | MB/s |
| --- | --- | --- | --- | --- |
| 21 | 7 | 105 | | 109 |
| 21 | 7 | 64; 48 | | 99; 49 |
| 28 | 7 | 80; 64 | | 109; 60 |
| 21 | 7 | 79; 72 | Scrubbing pauses four times as long during an upload | 120; 118 |
| 16 | 8 | 67 | The same | 98 |
| 21 | 7 | 72 | Also one read ahead (5966dcb, removed) | 123 |

The guess that waiting groups would stagger themselves was wrong. Below half a part for each upload and a reserve for one group, they
fill evenly and then run one at a time. The size of a group is therefore derived from the budget. The chosen 70 MiB give 115 MB/s with
objects of five minutes, and 117 with audio and rates from 0.3 to 2.7 Mbit/s. Scrubbing is slower, but the footage has a third copy.

| With audio, MiB | Before | After | Source |
| --- | --- | --- | --- |
| Parts, mapped | 105 | 71 | Limit |
| Read buffers | 5 on the heap | 5 to 8, mapped | Profile; limit |
| Blocks of packs | 6.5 on the heap | 5.5, mapped | Difference of two runs; calculation |
| age's buffers, tables and plans, on the heap | 7 | 7 | Profile |
| The index's cache and memtables, on the heap | 8 | 8 | Limit |
| HTTP connections, on the heap | 1 | 1 | Estimate |
| Total | 133 | 98 to 101 | |
| Total with the heap tripled, as just before a collection | 188 | 130 to 133 | |

## A lost node

One of three nodes stopped 270 s into a period. Its footage had two copies or was archived after 615 s, against a target of 600.
Each survivor has half of that footage, where in a cluster of eight it would have a seventh. Repair and uploads then compete for the
same seeks, and uploads take the newest footage first, although that has two copies.

The loss of a node now preempts the period, and the single copies are uploaded first. In the model, repair's reads take uploads from 115 to
73 MB/s, and copy 32. A survivor of three has at most 28 GB of single copies, so by calculation that takes 425 s with the repair delay,
even if repair contributes nothing. Pausing repair would give 285 s, but would leave single copies to a store that may be slow.

## The index

Each node has a Pebble database of all objects. Queries never list a camera's whole year:

- A replay or timeline gets the spans of its days and one neighbor on each side. All spans of a camera would pass the 4,096 at
  which a `SpanSet` merges across pauses, and so call a pause `saved`.
- The comparison of inventories gets a coarse union, and only where it overlaps the nodes' footage.
- Positions stay in the objects' tables, with a bounding box in the index. The fixes would be 6 KB an object, or 2.5 TB a node.
  A search skips the objects whose frames the nodes have searched, so recent searches need no bucket.

The first benchmark, of 16 cameras and 365 days on an emulated spinning disk, gave the first frame a p99 of 259 ms, but 384 of its
400 replays were cache hits. With each object read once per restart, one run each:

| Blocks | Tables of level 0 | First frame, p50 / p99 |
| --- | --- | --- |
| 4 KiB | 2 MiB | 222 / 432 ms |
| 16 KiB | 2 MiB | 150 / 363 ms |
| 64 KiB | 2 MiB | 148 / 328 ms |
| 64 KiB | 2 MiB, compacted twice as early | 171 / 460 ms |
| 64 KiB (chosen) | 16 MiB | 61 / 248 ms |

The last median is low because so small an index has few tables to open; 4,000 cameras will be nearer the p99. An object takes
240 bytes, and 76 µs to add.

The index opens in the background, but not in constant time: Pebble replays its MANIFEST, which had 1.4 MB after 16 days of 500 cameras
and is rotated only at 128 MiB. The first opening, from the files of a running index, took 205 ms for one day and 371 for 16. Rotated at
32 KiB, and with the larger tables, it takes 211, 187 and 186 ms for 1, 2 and 4 days of 4,000 cameras, and 17 seeks each time. After
a clean stop with no writes it takes 105 ms.

A node without the setting, the bucket or a current index asks a peer. A node of 8e56d09 cannot, and would call evicted footage
`lost`. The archive therefore starts only when none runs, and afterward the others refuse its queries, which it reports as
`unavailable`.

## Expired parts of an object

Trimming entries through manifests would be permanent, as on the disks, but would rewrite each entry about five times. Instead a
query applies the policy of the node's last deletion to the object's table. The price is that a hidden part returns if the
period is lengthened or deletion pauses.

## Entries of deleted objects

An entry has events and the bounds of positions, which must not outlive the footage.

| Option | Verdict |
| --- | --- |
| Append all live entries as a checkpoint, and delete the log before it | 100 GB through the control row. |
| Delete the oldest manifests, and append their live entries again | Beside a period of 1 day, a year's entries move 365 times. |
| Replace each manifest with a version that lacks the entry | Chosen, although manifests are then not immutable. No reader changes. |

The commit of a tombstone lists those manifests in the control row, so any node finishes the work. With 4,000 cameras, a deleted
object costs a new index 12 µs, instead of 97 to add it and 156 to remove it.

## The fault test

`TestFaultAtAnyStepLosesNothing` runs 18 scripts on real stores and archives. At each step of one operation it injects a crash
before or after a write, a late write, a dropped object, or a pause in which other nodes act. An independent reading of the
stored manifests must recover every evicted frame after every operation. Each of these 30 edits, made alone, fails it:

| File | Guard removed |
| --- | --- |
| `eviction.go` | the backup; the check of the object; storing the manifest; reading the entry again; ownership; the lifecycle check |
| `store/eviction.go` | that an extent is confirmed; that all of it is |
| `deletion.go`, `object.go` | ownership; the conditions; reading the policy again at the commit; estimated times; that all spans have expired |
| `log.go` | the swap's condition; storing the previous manifest; storing the tombstone before the DELETE; the check for a clone; looking beyond a listing |
| `comparison.go`, `index_entries.go` | adopting instead of deleting; repeating a DELETE, with ownership and a stored tombstone; distrusting a listing; ignoring an entry after its tombstone |
| `purge.go` | the tombstone |
| `publish.go`, `upload.go` | the read-back, and of more than the size; random names |
| `head.go`, `archive.go` | a new generation after a restore; the marker, without which a wrong bucket proves a loss |

## What failed

- The marker was first written when the archive started. A node with a wrong bucket could write it there, and the others then
  refused the right one. It is now written before the first manifest, whose objects a second node has read.
- The fault test then found that a drill that crashed before its first manifest had no marker, which blocked every later restore.
- One of twelve runs of position searches during eviction missed fixes. The store dropped a segment from its index before its
  inventory, so the search took frames for searched that were not. With the order reversed, 40 runs of 40 passed.
- Fuzzing found that an authentic manifest with an invalid span counted as damaged, and was skipped instead of reported.
- Only one node followed the log of a predecessor that was still running. The others lacked its last objects after a take-over.
- A clone of the nodes shared their generation. It took the original's manifest for its own, and deleted without a tombstone. An
  append now looks for a manifest beyond the row first, and starts a new generation if the row is still current.
- The index was not synced, since it is derived. After a power loss, no timeline was complete until the bucket answered.
- Only one manifest named each policy. Its loss hid the newest holds from a take-over.

## Not done

Tombstones are never deleted. By extrapolation, a new index of 4,000 cameras takes 12 hours for each year that is kept, and 1.4 for
each year that has expired.
