# Cost per camera and per feed, beside MediaMTX

## Problem

`cost.cameras_per_core` mixes a fixed cost, the cameras and the feeds, and the figures for MediaMTX came
from other runs. This entry separates the three costs for both servers in one run.

## Method

One load generator, which is not in this repository, drives each server in turn over loopback.

- **Cameras:** 80, then 240. Each sends the same x264 clip (a noisy test pattern, 640x360, 1,495 kbit/s,
  30 fps, 2 s GOP, no audio) one frame at a time, with a seeded GOP phase.
- **Feeds:** as many as cameras, four per viewer, with the same seeded Zipf 1.1 assignment for both servers.
- **CPU:** user and system time of the server processes from `/proc`, in windows of 8 s. Two windows
  without viewers bracket those with viewers, and their mean is the baseline.
- **Costs:** the fixed and per-camera costs are the intercept and slope of the baselines at the two sizes.
  The cost per feed is the rise over the baseline, divided by the feed count.
- **Checks:** every viewed and recorded frame is compared with the clip by hash. Feeds must get 99% of their
  frames in sequence, and the worst feed 90%. Every camera's recording is read back and must be complete.

| | fieldcam | MediaMTX 1.17.1 |
| --- | --- | --- |
| servers | three nodes | one process |
| ingest | one agent process per camera, three encrypted paths, no balancer | SRT with a passphrase, 120 ms latency, one path |
| recording, on the same disk | two copies; 2.09 times the video | one copy in fragmented MP4; 0.99 times |
| viewers | WebSocket over TLS, one connection per viewer, round-robin over the nodes | WHEP or RTMPS, one connection per feed |
| other changes from the defaults | `memory_mib: 1024` | `udpReadBufferSize` of 4 MiB, `logLevel: warn` |

## Figures

Commit a292c4c, one run, on a 32-core AMD EPYC virtual machine that also ran other work (up to 81% busy).

| cores | no cameras | 80 cameras | with 80 feeds | 240 cameras | with 240 feeds |
| --- | --- | --- | --- | --- | --- |
| fieldcam | 0.25 | 0.44, 0.40 | 0.57 | 0.71, 0.62 | 0.90 |
| MediaMTX, WHEP | 0.00 | 1.20, 1.37 | 1.49 | 3.57, 3.09 | 4.73 |
| MediaMTX, RTMPS | | | 1.53 | | 4.20 |

The costs follow in millicores. An earlier run, of e4b9a84 with twice the feeds, is in parentheses.

| | fixed | per added camera | per feed at 80 cameras | per feed at 240 cameras |
| --- | --- | --- | --- | --- |
| fieldcam | 294 (293) | 1.6 (1.8) | 1.9 (1.2) | 1.0 (1.0) |
| MediaMTX, WHEP | 263 (194) | 12.8 (13.2) | 2.5 (4.6) | 5.8 (invalid) |
| MediaMTX, RTMPS | | | 3.0 (3.5) | 3.6 (2.7) |

Mean delivery was 100% in every window of the a292c4c run. fieldcam recorded all 324,303 frames. MediaMTX
failed the recording check by 2 frames of 464,064.

MediaMTX is cheaper when idle, and needs less memory for ingest: 223 to 268 MiB for 240 cameras, against
869 to 1,003 MiB on the three nodes. With 240 feeds it had 1,237 MiB (WHEP) or 275 MiB (RTMPS), against 1,109 MiB.

Commit 87a701b, on an otherwise idle host and with every check passed, took 1.51 millicores per added camera against MediaMTX's 15.62.
A feed took 1.68 and 1.18 at the two sizes, against 5.25 and 5.44 with WHEP. The fixed costs were 237 and 56.

## Limits

- The two baselines of one size differ by up to 16%, which for MediaMTX is nearly the cost of 80 feeds.
  The cost per camera repeated within 15%; the cost per feed needs a quiet host.
- Loopback has no loss or delay, and each camera sent 87% of its bytes on its busiest path. These costs do
  not predict the simulator's cameras per core on weak links.
- Loopback charges the kernel's receive work to the sender, and kernel threads' disk work is not counted.
- MediaMTX's ingest was measured only with SRT.

## What failed

- **480 WHEP feeds** delivered 73% of their frames, and MediaMTX's recordings in that run had gaps and five
  corrupt frames. We did not find whether the server or the generator was the limit. A cost at 73% delivery
  is invalid, so we halved the feeds for both servers. fieldcam and RTMPS had delivered all 480.
- **Other encrypted protocols** were no cheaper than RTMPS. With 80 cameras and 480 feeds, RTMPS and RTSPS
  both took 3.5 millicores per feed, and SRT 5.5 at 98% delivery. Low-latency HLS came last in that run,
  and CPU did not return to the baseline afterwards, so these figures use only the first baseline. In a
  second run, with 240 feeds, HLS took 3.2 and RTMPS 3.1.
