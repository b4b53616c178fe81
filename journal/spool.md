# The agent's spool

## Problem

A camera must keep every frame until two nodes have it: through hours offline, on a memory card, in a vehicle that cuts
the power without warning. Acks arrive out of order, since live frames overtake the backlog. The disk must never delay
live video, memory must not grow with the backlog, and the simulator runs 4,000 spools in one process.

## Prior systems

- **Vector's disk buffer** (`lib/vector-buffers/src/variants/disk_v2/mod.rs`): CRC-32C records in data files of up to
  128 MB, deleted whole once acknowledged, and a ledger with one reader position. We took checksummed records and
  whole-file deletion. One reader position cannot describe our acks, its writer waits when the buffer is full, and 128 MB
  is eleven minutes of our video.
- **Pebble's log** (`record/record.go`): its newest format adds a synced offset to each chunk, to tell corruption from
  the end of the log. A database must know which. Our frames are independent, so the reader only searches for the next
  record's magic and goes on.

## Decisions

| question | chosen | rejected, by reasoning and not built |
| --- | --- | --- |
| Storage | Segment files, named by run and index range | Pebble: goroutines and a memtable per camera. A file per frame: 108,000 files an hour. |
| Segment size | 1/16 of the backlog, from 256 KiB to 1 MiB | One large size holds acknowledged data in each of 4,000 simulated spools. |
| Index | None; a read loads and parses a whole segment | An offset per frame grows with the backlog. |
| I/O | Jobs that the driver runs, inline or on a goroutine | A writer goroutine inside the spool rules out deterministic simulation. |
| State file | Two copies, overwritten in turn | Write and rename needs free space, and one flipped bit loses the spool's identity. |
| Failed fsync | End the segment and write its unsynced frames to a new one | A second fsync can succeed without the pages. |

`BenchmarkOpen` on a machine at load 60: 1 ms with one segment, 10 ms with 675 (an hour), 419 ms with 32,000 (32 GiB).

## Acknowledged frames in a full spool

On links that carry part of each GOP, every segment keeps a pending frame, so whole-file deletion freed nothing: a 16 MB
spool lost frames at a backlog of 9.9 MB.

| option | result |
| --- | --- |
| Punch holes | Not built: FAT and exFAT have none. |
| Rewrite every segment that has an acknowledged frame | Not built: it wears the card on every weak link, although most spools never fill. |
| Rewrite only when under 2 MiB is free | Chosen. A segment is rewritten again only after an eighth of it is released, so its upload causes at most about eight times its size in writes. |

A compacted file lists the frames that it omits. Otherwise a restart with an older state would take them for damage and report a loss.

## Alerts

An alert was confirmed once it was queued. With real processes, an offline agent that was killed right after the reply kept 0 of 20
alerts, and now keeps 20. On a file system that another program kept full, over ten restarts, it confirmed 10 and kept 0. It now confirms and
keeps 8, one for each reserve file, and refuses 2. Deleting a ballast file was rejected because video or the other program would take the
space first; a reserve file is renamed and overwritten in place. A copy-on-write file system may refuse that too, and the command then fails.

## Memory

The limit is 50 MiB while an hour's backlog drains. The figures are peak RSS from `BenchmarkDrainBacklog`, one run each,
on a shared machine, draining over loopback at up to 170 Mbit/s.

The first guess, that the heap was the problem, was half wrong. `fieldcam --version` alone peaked at 46 MiB: initializing
370 packages maps 41 MiB of the executable on this kernel. Those pages are clean and shared.

| state | 6 min backlog | 1 h backlog | executable's share |
| --- | --- | --- | --- |
| First version | 63.4 | | 41.6 |
| Unmap the executable's code after initialization | 64.7 | | 33.4 |
| And GC at 25% | 54.5 | | 33.4 |
| And segments of at most 1 MiB, not 2 | 48.1 | 51.3 | 33.4 |
| And unmap read-only data too (no gain; removed) | 47.7 | 51.8 | 33.2 |
| And reuse the evicted segment's buffer | | 47.8 | 33.2 |

The last run also had `MADV_NOHUGEPAGE`, which left the executable's share as it was, and was removed. In the second row the
heap's variation hides the 8 MiB. Unmapping lowers RSS but frees nothing that the kernel could not have reclaimed; the
other steps save real memory. An executable with only the agent in it would remove most of the remaining 33 MiB.

## Faults

A test that fails 5% of all file operations while jobs complete late found a loss in 5 or more of 30 seeds: one job sealed a
segment and then loaded it under its new name, the rename had failed, and "no such file" was taken for missing frames. A
load is now discarded when the same job's write to that segment failed.

Breaking the code on purpose showed that the checks can fail:

| break | caught by, among others |
| --- | --- |
| No fsync of segments | `TestRandomPowerLossesCostOnlyUnsyncedFrames` |
| No checksum comparison | `TestFlippedBitCostsAtMostOneFrame` |
| Withhold only times inside the announced period | `TestFootageIsWithheldUntilTheNewKeyIsInstalled` |

The first rule for stolen devices ended where the announced period ends, when the next key is issued. But the revoked key
stays on the device until someone installs that key. Each run now records which key it had.

The second rule trusted a run that had only the wall clock unless that clock was later seen to lag. A clock that is set back and
corrected between runs leaves the same spool as an honest offline run, so no detection can work. Such a run is now taken to
last until the next run that reaches the cluster. The cost: footage of a device that started offline with no GPS before the
revocation needs approval too.
