# Loss, audio and listening at the source

## Pictures with a missing reference

One missing RTP packet put corrupt pictures into an export that reported none: the agent numbered the remaining frames consecutively.

| option | outcome |
| --- | --- |
| Drop pictures up to the next keyframe | Not built. It destroys footage that a concealing decoder could partly show, and the gap reads as never captured. |
| Skip a sequence number | Not built. The timeline would wait for a frame that never comes. |
| Store them with `FlagDamaged` | Chosen. |

A flag cannot mark a loss that ends exactly at a keyframe, which matters if that keyframe is an open GOP's or starts an intra refresh.
H.264's `broken_link_flag` means just that, so the agent adds a recovery point with it.

A test that deletes 50, 188 and 1,316 bytes at every packet of a transport stream found a fault in the first version. It took stuffing
as proof that a picture had ended, but a packet that has lost bytes still has its stuffing.

`frame_num` finds pictures that an encoder drops before its container numbers them. Memory management operation 5 also restarts
`frame_num`, and looks like a lost IDR picture, so the slice header is parsed up to that field.

## Audio

| option | outcome |
| --- | --- |
| A timeline for each track, by arrival | The skew is the video encoder's delay. Kept for RTSP without usable sender reports. |
| Date each audio packet relative to the preceding picture | Chosen. Audio follows each slew and jump of the video. |

`TestAudioStaysSynchronizedThroughDriftAndJumps` runs an hour with 0.1% drift, two jumps and 40 ms of jitter. The largest skew is
36 ms with a shared clock and video that arrives 300 ms late, and 54 ms by arrival with no such delay.

## Clocks at the wrong rate

A slew of 10% cannot follow a clock at half rate. One ratio since the start would take a stall for a rate, so the rate is the
median over windows of 400 ms, applied only if three quarters of them are over 5% off. A fast clock looks like a camera's initial
buffer, and is recognized only when that has reached its limit of 15 s.

## Listening

Binding to the vehicle network's addresses is not enough: Linux accepts a packet for any local address on any interface, and
addresses appear after the agent starts. A socket filter on the interface index needs no privilege and serves UDP, SRT and RTMP alike.
The kernel counts filtered datagrams with buffer overruns, so that count marks video as damaged only once the buffer has been half full.

## Chromium

Its software decoder gave 25 of 25 pictures for 10-bit, 4:2:2, 4:4:4, RGB, monochrome, lossless, MBAFF and level 6.2 clips from x264.
It refused only the codec string of level 1b. No form therefore needs a warning from the agent.
