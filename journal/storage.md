# Segment layout and index

## Problem

A county node stores 1,143 camera copies, 215 MB/s and 49 TB, on about eight spinning disks of 150 IOPS. Every frame
must be synced within about a second. Restart time and memory must not grow with the footage.

## Prior systems

- Moonfire NVR (`design/schema.md`) writes one file per camera and minute, with its index in SQLite on flash. A minute
  costs one seek. It lists recovery of the last minute after a crash as a non-goal. Syncing 143 files per disk twice a
  second would need at least 286 IOPS, so that layout cannot acknowledge frames. We took its rule that a directory
  records whom it belongs to.
- BookKeeper (as described in gist.github.com/shiv4289/1618580ec7a8195646806950ae791b2f) syncs a journal, then writes
  the entries of all ledgers again to a shared log, and updates the index lazily. We kept the shared log and the
  lazy index, and made the log its own journal.

## Options

Only the last was built. The other figures are computed, for one disk with 143 cameras (27 MB/s).

| Layout | Disk traffic for ingest | Seeks per replayed minute | Why not |
| --- | --- | --- | --- |
| File per camera | 286 or more IOPS | 1 | Exceeds the disk. |
| Journal, then 10 s per camera from memory | 54 MB/s | 6 | 270 MB of buffers per disk. |
| Shared log, rewritten per camera later | 81 MB/s | 1 | Three times the I/O for footage that is rarely read. |
| Shared log, each camera contiguous per commit | 27 MB/s | 126 | Chosen. |

The price is long reads on spinning disks: an hour is 7,560 seeks, or at least 50 s at 150 IOPS.

An index entry per extent would be 590 million entries per node. A table file per segment plus one Pebble entry per
camera and segment is 4.9 million. The first plan moved each camera to another disk every minute, to spread an export
over all disks. It was dropped because each disk's set of sequences would then have one range per minute, and
[repair](repair.md) relies on those sets staying small.

## Measurements

These are single runs on an 8-core VM that other jobs kept saturated. `BenchmarkSpinningDisk` emulates 150 IOPS and
180 MB/s with no cache. It ingests 143 cameras while six readers saturate the disk. No frame was refused.

| Commit interval | Seeks per replayed minute | Longest wait for a commit | Replay, export, repair (MB/s) |
| --- | --- | --- | --- |
| 100 ms | 606 | 230 ms | 0.7, 0.7, 0.4 |
| 500 ms | 126 | 820 ms | 4.0, 4.0, 2.0 |
| 1 s | 66 | 1,526 ms | 7.8, 7.8, 3.9 |

`BenchmarkRetainedFootage` uses a synthetic index with one position per camera and minute. Heap is the Go heap, nearly
all of it the unindexed minute; Pebble's fixed 4 MiB per disk is outside it in this build.

| Footage | Restart | Seek p50, p99 | Heap | Area search over all of it |
| --- | --- | --- | --- | --- |
| 1 h, 8 disks, page cache warm | 0.4 s | 0.05, 0.8 ms | 18.9 MiB | 0.06 s |
| 72 h, 8 disks, page cache warm | 0.9 s | 0.1, 4.8 ms | 19.0 MiB | 1.4 s |
| 72 h, 1 emulated spinning disk | 1.8 s | 16, 88 ms | 2.4 MiB | 5.1 s |

## What failed

The assumption was that a logger whose `Fatalf` returns makes Pebble 2.1.7 safe on a failing disk. The power-loss test
with 3% failed writes disproved it three times:

1. After a failed manifest write, Pebble continues with inconsistent state and panics in a later compaction. The index
   now hides those errors from Pebble and is rebuilt.
2. A failed `Open` leaves its compaction timer and any started compaction running, and they panic. Compactions now
   start only after `Open` has succeeded.
3. That gate left the refused compaction waiting for ever, and writes stalled. The gate now passes on a grant.

After these changes 500 seeds of four crashes each passed. Without the commit's fdatasync, 10 of the default 12 seeds
fail. Without the directory sync after creating a segment, 1 fails.
