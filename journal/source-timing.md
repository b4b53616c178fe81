# Reading and dating a camera's video

## Problem

Each frame needs a capture time on the agent's clock. It decides both the degraded mark and the timing of an export.
Sources give only their own timestamps, which start anywhere, drift, wrap and jump.

| option | fault |
| --- | --- |
| Arrival time | Jitter goes into the recording, and a burst collapses into one instant. |
| Anchor the first frame and pace the rest | A source that starts with 5 s of buffered video stays 5 s late, and looks live. |
| Anchor the frame with the least delay, never pace | A file on a pipe is dated into the future or compressed. |

The timeline holds a stream's first frames until they stop gaining on the clock, which takes 200 ms once, and dates them
back from there. A pipe that gains more than 15 s, or ends first, carries a recording and is paced. Drift is slewed at no
more than 10% of a frame interval. The first version ended the hold on elapsed time alone, so one scheduling stall could make
a piped file look live; it now also needs four separate waits.

## Libraries

The first choice was mediacommon's readers. Their sources (v2.9.3) showed limits that real cameras exceed, so the agent uses the
libraries beneath them, go-astits and go-mp4:

- `h264.AnnexB`, `h264.AVCC` and gortsplib's RTP decoder refuse more than 50 NAL units in a frame. Passing the decoder one
  packet at a time was not enough: the 60-slice test clip put 52 units into one aggregation packet and lost that frame.
- `mpegts.Reader` waits for a packet of each declared AAC or AC-3 track before it returns any video.
- `pmp4` reads no 64-bit chunk offsets, constant sample sizes or fragments.
- go-astits discards the previous picture at any jump of the continuity counter, so a joined file would lose a frame at
  each joint. It also takes quadratic time per picture (assumptions-check.md), and refuses a program map for a
  fault in any descriptor, so only its names of stream types are used.

## Relating the low source to the main one

Commit 9a0542e dated the slower of two RTSP sources back by what their sender reports implied. With two streams from one ffmpeg,
and 16 kHz AAC only in the main one, arrival put them 62 ms apart and the reports 118 ms: each of ffmpeg's outputs counts from
the moment when it was opened. Sound was then 145-154 ms from the low-rate picture, against 120 ms without it. A camera with one
clock should gain, but we had none to measure, so the next commit removed it.
