# Requested footage

## Problem

Backfill went in order of sequence, so the minute that a commander needed waited 16 minutes after six and a half offline. A request names capture
times, the sender knows only sequences, and the spool knows the times of an earlier run only for the whole run.

## From times to sequences

| option | cost |
| --- | --- |
| An index of keyframes in memory | About 1 MB for 12 hours of video, more with audio, and an earlier run would have to be read whole to build it. |
| Times in the segments' names | A new format, and a segment of audio spans four minutes. |
| Bisection over the pending frames | 13 reads of 1 MB for each boundary in 12 hours: seconds on a memory card. |
| Interpolation, then bisection after six misses (chosen) | At most 4 reads for a request in the test with a steady frame rate. No format change and no memory. |

The first three are calculated. The search probes only pending frames, because only they are certain to exist. It is a state machine that
waits for the spool's jobs. The same search finds overdue footage and the minutes before an alert.

## Priority

The backfill queue takes a list of sequence ranges that it loads first. Two more steps were needed to meet "only watched video outranks it":

- An unwatched camera holds its own live video while requested frames wait. This is why `request.bound_ratio`, whose bound leaves room for that video, is below 1.
- Requested frames are a traffic class between watched and other live data, for the cameras that share a vehicle's modems. With three cameras on
  6 Mbit/s the ratio was 0.58, and the watched one stayed 100% on time.

The hold is dangerous if the disk hangs, since the requested read never ends. A suspended deferral therefore lifts it.

## Delivery

The owner sends its whole directive until a status has the directive's checksum. There is no sequence number to lose in a failover. The agent first computed
the checksum itself. A later release with one more field would then have exchanged notices with it for ever, so it now echoes the owner's.

## Measurements

`BenchmarkRequestFromBacklog`: a real agent, three modems of 2 Mbit/s with 1% loss, and a minute of 1.5 Mbit/s from the middle of the backlog. The bound
of 15 s counts no header. The time runs from the request to the end of the replay. One run each, on a busy host.

| policy | backlog | seconds | over the bound | the agent's peak RSS, MiB |
| --- | --- | --- | --- | --- |
| `on_demand` | 10 min | 17.9 | 1.20 | 64.8 |
| `on_demand` | 12 h | 18.1 | 1.21 | 65.5 |
| `continuous` | 10 min | 18.4 | 1.23 | 65.1 |
| `continuous` | 12 h | 18.1 | 1.21 | 65.8 |

By calculation, packet headers, each frame's wrapped key and the resends take 9 of those 21 points.

## What the seeded faults found

`RunUploadSeed` checks that no owner calls a request complete while a frame of it lacks its ack, and that every camera becomes idle again. In 8 of the first
300 seeds a camera kept uploading for ten minutes after an alert. We blamed alerts that were withheld after a revocation, and fixing that
changed nothing: the run that held the alert had been pruned, so nothing ended its period. Both are fixed, and 5,000 seeds pass.
Calling a request complete three frames early fails within 5 seeds.
