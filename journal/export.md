# Export format

## Problem

An export must stream with flat memory, play in ordinary players, keep gaps and changes of parameter sets, and be
verifiable offline.

## Options

| Container | Drawback |
| --- | --- |
| MP4 with `moov` first | Needs every frame's size in advance. Moonfire NVR (`design/schema.md`) keeps those in its database, 4 kB per camera and minute. We would have to read the footage twice. |
| Fragmented MP4 | Its sample descriptions come first, before later parameter sets are known. |
| One `mdat` per MiB, `moov` last | Its sample tables grow with the frames, so a file ends after four hours. Chosen. |

ffmpeg decodes the result to the same pictures at the same times as the source, with B-frames, open GOPs, a change of
resolution and a gap of two hours. Chromium opened an hour's file and seeked in it. Other players were not tried.

The manifest is signed as the bytes of its file, so it needs no canonical JSON and OpenSSL can check it. The manifest
names its own key, which proves nothing about the signer, so `fieldcam verify` does not exit 0 without a trusted key.

## Speed

On a busy 8-core VM, `fieldcam export` saved an hour (676 MB) from another node in 4.4 s and 6.1 s. The serving node's
peak RSS rose from 69 to 101 MiB. `BenchmarkExportHour` shows 2 to 5 MiB of extra live heap for a minute, ten minutes
and an hour alike. In the profile, the transfer between nodes and hashing dominate.

Four concurrent reads per export (commit f3f8468) were expected to hide the latency of a busy disk. Beside 215 MB/s of
ingest, an hour took 3.9 s and 4.4 s with them, and 4.2 s and 4.1 s without. On the emulated spinning disk they
reduced replay from 4.0 to 2.5 MB/s. They were removed.

## Jumps in sequence

When a camera loses both members, its run continues under a new incarnation, usually within a GOP. Export and the console took
every jump for a loss and omitted the rest of that GOP. Sequences cannot tell whether the old incarnation's last frames are stored.

| option | outcome |
| --- | --- |
| Continue whenever the run ID is the same | Not built: corrupt pictures until the old incarnation is backfilled. |
| The agent continues its counter in the new incarnation | Not built: exact, but no help for stored footage or released agents. |
| Compare H.264's `frame_num` | Chosen. It also covers a missing position or non-reference picture. |

`frame_num` alone accepts a gap of exactly one GOP, or of 16 reference pictures, so the step in capture time is limited too.
That still accepted a lost IDR picture just after a wraparound: with a GOP of 17, an export had 16 corrupt pictures. A jump is now
also refused if its step has room for `frame_num` missing frames. A false match needs irregular capture times as well.

The limit was 1.5 times the previous step alone. At 10 frames a second, one frame that reached the agent 38 ms late made that step 61 ms, and an export then omitted
7 intact pictures after a jump. The mean of the last two steps now counts too.
