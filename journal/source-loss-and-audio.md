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

## Loss that the continuity counter hides

Sixteen datagrams are 112 packets, so the four-bit counter stays right. Dropped inside a keyframe, they put 50 corrupt pictures
into an export as intact.

| evidence | outcome |
| --- | --- |
| The kernel's drop count | Kept. It sees nothing that the network drops. |
| The PES length | Kept. ffmpeg omits it for video. |
| Other tracks' counters | Not built. ffmpeg interleaves nothing with a keyframe, and a lost audio datagram would cost a GOP. |
| A gap in `frame_num` | Now also marks the picture before it, which may end with the bytes of a later one. |
| A gap in the timestamps | Alone, it would mark every variable frame rate. Used if `frame_num` or the order count has advanced with it. |
| Decoding keyframes with Eyevinn/hi264 | Not built. It reconstructs the pixels, and its parser is not exported. |
| Parsing the entropy coding of I slices | Chosen, for plain UDP. Nothing else sees a loss within one slice. |
| The same for P and B slices | Not built. It would parse every byte, and few such pictures exceed 20 kB at 1.5 Mbit/s. |

On 58 intra pictures from x264 (CRF 1 to 51, both coders) and OpenH264, the parser accepted all, and found all of 1,410 removals of
2,944 bytes. `BenchmarkCheckSliceData` gave 4.4 MB/s for CABAC and 9.3 MB/s for CAVLC on a loaded EPYC, or 16 ms for a 70 kB keyframe.
The tables are the standard's constants. Their values were taken from hi264's and libx264's, which agree on the context initializers.

A first version skipped pictures whose slices were out of order. A loss within a slice header looks just like that.

The first timestamp rule marked intact streams. With B-frames, decoding times repeat a skipped picture's gap two pictures later, and
just after an IDR picture the order count seemed to confirm it. On 200 s from x264 with three B-frames and 20% of the pictures skipped,
it marked 430 of 3,962. Ignoring gaps up to the IDR picture's presentation time left 46. Also requiring a whole GOP at a constant rate
after a varying one left none. With a keyframe every second by the clock and 2% skipped, 3 of 4,907 remain: a skip just before an IDR
picture has the same headers and times as a loss there.

## Picture boundaries

RTP ended a picture at a new timestamp, MPEG-TS at a first slice, and RTMP with each message. A camera that repeated every tenth
timestamp kept 40 of 100 pictures. One assembler now compares slice headers. A container's end mark only saves a frame interval of delay.

## RTMP

gortmplib parses AMF0 recursively before authentication, and 10 MB of nested objects overflowed the stack. A byte limit around its
reader would have left the same input open to a publisher, and four faults of its chunk layer: long chunk stream IDs, aggregate
messages, the 32-bit wrap, and type 3 chunks without an extended timestamp. Its message parsers are not exported, so the agent reads
chunks and FLV tags itself.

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

Audio need not wait for that, since a buffer shows in the video too. Its samples are counted against real time in windows in which
the video is live, and rounded to a standard rate. The first packets wait for the result: a correction after them would start
a second audio track in the export, and players choose the first. GStreamer over RTSP and ffmpeg over RTMP, each with a 440 Hz tone
in 16 kHz G.711 declared as 8 kHz, export as one file at 440 Hz.

## Listening

Binding to the vehicle network's addresses is not enough: Linux accepts a packet for any local address on any interface, and
addresses appear after the agent starts. A socket filter on the interface index needs no privilege and serves UDP, SRT and RTMP alike.
The kernel counts filtered datagrams with buffer overruns, so that count marks video as damaged only once the buffer has been half full.

## Chromium

Its software decoder gave 25 of 25 pictures for 10-bit, 4:2:2, 4:4:4, RGB, monochrome, lossless, MBAFF and level 6.2 clips from x264.
It refused only the codec string of level 1b. No form therefore needs a warning from the agent.
