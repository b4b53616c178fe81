# Carrying H.265

## Problem

The agent refused H.265, which many cameras ship with. H.264's syntax was spread over the source's assembler, the normalizer, the
continuity marker, the export, the RTSP server and the player. The stored formats had no codec, and clients of earlier releases take every video payload for H.264.

## Where the codec is

| option | fault |
| --- | --- |
| New track numbers | A series would have two video tracks, and the store, the fan-out and the timeline all switch on the track. Earlier nodes refuse an unknown track for good. |
| A byte in the payload | It changes the payload of H.264, or needs sniffing. The spool encrypts payloads. |
| Sniff each keyframe | A delta frame could not be classified without state, in the replay filter or after a gap. |
| The free bit 64 of the flags (chosen) | It leaves no bit for a third codec. |

With the flag, no layout changed and stored frames are H.264. Nodes of commit 4d931238 kept the flag: a new command replayed their H.265 whole, and their own
export listed it as undecodable. They do pass it to clients that did not ask for it, which is one reason why agents are upgraded last.

## One interface

`nal.Syntax` has the roles of NAL units, a splitter, parameter sets, entry points and a tracker of references. The assembler, the normalizer and the marker are
written once against it. The primer and the intra refresh tracker stay in `h264`, because H.265 needs neither.

A VPS is no valid NAL unit of H.264, and an H.264 SPS none of H.265. The assembler therefore follows a change of codec in every container from the
parameter sets alone. That same rule identifies a raw Annex B stream.

## What mediacommon and go-mp4 could not do

| part | reason for our own |
| --- | --- |
| SPS | mediacommon refuses long-term pictures in the SPS, and a sub-layer's profile or level. Its parser of reference picture sets is not exported, and slice headers need it. `FuzzParseSPS` compares the two wherever both accept the input. |
| Decoding times for RTP | Its extractor has no case for RADL or TSA pictures, and estimates from the reference picture set. Every H.265 SPS states its reordering depth, from which 20 lines give exactly the encoder's times. |
| Reading `hvcC` | go-mp4 requires the reserved bits to be set. It also divides `numTemporalLayers` and `temporalIdNested` wrongly, which the writer compensates for; a test compares the box with ffmpeg's. |

The first two rows come from reading its source. gortsplib's formats and RTP encoder are used as they are.

## Finding missing pictures

H.265 has no `frame_num`. Each slice header lists every picture that it or a later one may refer to, so the tracker keeps the order counts that a decoder would have.
That is more exact than `frame_num`: it shows that a missing picture is harmless. Three cases needed care:

- An entry that only later pictures use may be absent in a valid stream. It makes the continuity unknown, and is a loss when a picture uses it.
- Entries before the keyframe are ignored, because an encoder with one fixed set would otherwise have every GOP marked as damaged.
- A missing IDR picture restarts the order count, and with a long-term reference the next picture's set can still match. A repeated order count shows it.

x265 uses neither predicted sets nor long-term pictures, and no conformance stream was at hand. Those are tested with headers written from the standard, and
predicted sets also against mediacommon. No hardware encoder was run. In a one-time check, the headers in mediacommon's tests, which include NVENC, Quick Sync and
an Avigilon camera, all parsed, and the seven test clips of libde265 and cros-codecs passed through with no damage mark and the same pictures.

For plain UDP, H.264 slices are parsed to their last macroblock. For H.265 the entry points of wavefronts and tiles give the sizes of all rows but the last,
from the header alone. A hidden loss within a picture is at least 16 datagrams, or 20 kB, which is more than a row. Encoders without entry points remain a known issue.

| reading 2.4 MB of MPEG-TS, ms, three runs on a busy machine | pipe | plain UDP |
| --- | --- | --- |
| H.264 at commit 4d931238 | 8.2-12.8 | 277-573 |
| H.264 behind the interface | 9.0-11.2 | 301-455 |
| H.265 | 5.9-7.4 | 8.3-15.2 |

The tracker takes 2.5 µs for a picture in a replay.

## CRA pictures

x265's default keyframe is a CRA picture, whose RASL pictures refer to the GOP before.

| option after a loss | result |
| --- | --- |
| Mark the RASL pictures as damaged | Every consumer would drop the rest of the GOP. |
| Rewrite CRA to BLA in the agent | The recording would no longer have the encoder's bytes. |
| Add a recovery point with `broken_link_flag`, as for H.264 (chosen) | Consumers drop RASL pictures by their type. |

A decoder derives a CRA picture's order count from the pictures before it, so after a gap it may misorder or drop pictures. An export starts a new file there. RTSP and
`fieldcam replay` are not evidence, and send a BLA picture.

## MP4

An `hvc1` entry should be the only place of the parameter sets. The export also leaves them in the keyframes, because the samples are the recorded bytes, and a PPS may change
within a GOP. ffmpeg, Firefox and VLC 3 played such files, also with a change of size, Main 10 and RADL pictures. Apple's and Microsoft's players were not at hand.

## Wrong guesses

- Chromium refuses an unsupported configuration with `OperationError`, not with `NotSupportedError`. The player now takes any error before the first
  picture of an H.265 configuration as a refusal.
- Firefox drops the pictures that wait for reordering when a decoder is configured again: two before each gap. The player flushes first.
- A seek to a RASL picture showed nothing at 5 frames a second. The console assumed that reordering spans at most 250 ms. It now reads the previous GOP when
  the position is before the first keyframe's presentation. The same held for open GOPs of H.264.
- GStreamer 1.28's `eflvmux` writes invalid tags for H.265 unless its track mode is set. One of the two valid modes is multitrack, which the agent skipped without a word.
- The first replay negotiation was a query parameter, which nodes of earlier releases refuse. It is a parameter of the `Accept` header.
  With quotes, that header needed a CORS preflight, which broke replay from any node but the page's own. The names are joined with `+`.
- A change of size stayed in one file, as it always had for H.264. ffmpeg derives a pixel aspect ratio from the track's size and the last sample entry, so a change
  of shape stretched the pictures, about threefold for a phone that is turned. A change of aspect ratio now starts a file, in both codecs.
- The browser test once hung in ten runs, while it read 13 canvases of Firefox at once. The cause was not traced. It now makes one call at a time and reads no pixels there, and passed 20 runs.
- "Half the bitrate" holds for only one of three clips with these encoders. See the figures in docs/performance.md.
