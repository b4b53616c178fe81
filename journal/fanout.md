# Fan-out: from the owner to the screen

## Problem

Three hundred viewers may open one feed within 10 s, some on links slower than the video. Each must get frames in
rising order with every gap reported, and must know when its picture is more than 1.5 s old. Any node may fail,
including the viewer's, and the picture should not leave its 1.5 s even then.

## Prior systems

| source read | what it does | why that is not enough here |
| --- | --- | --- |
| MediaMTX, `internal/stream/reader.go` | A bounded ring of callbacks and a goroutine per reader. A full ring discards the new frame and logs a count. | The oldest frames survive, so a slow reader stays a full queue behind, and the discard ignores GOP structure. |
| Galene, `rtpconn/rtpwriter.go` | Writers get indexes into one packet cache. A new track gets the cached keyframe if it is under 2 s old; otherwise the sender is asked for one. | The shared cache is the right idea. A viewer must not cost a camera on a weak uplink a keyframe. |
| lal, `pkg/remux/gop_cache.go` | Caches a configured number of GOPs for new subscribers. | It counts GOPs and not bytes, and has no notion of resuming at a given frame. |

## Design

- **Cursors, not queues.** A viewer is a last sequence in a shared cache. Its next frame is chosen when its socket has
  room, so the choice uses the newest information and a stalled viewer holds no frames. Another node is a cursor too.
- **Gaps are derived** from the cursor and travel in the record of the frame after them. A separate gap message would be
  wrong if the connection broke between the two and the next node still had the frames.
- **Subscriptions between nodes are soft state,** renewed every 250 ms. Each frame names its predecessor, which exposes a
  lost message. There is no unsubscribe message and no special case for reconnection.
- **The node maps capture times onto the viewer's clock,** from the clock readings in its requests. The subscribe request
  is the first sample, so the first frame can be marked live without a round trip, and a queue toward the viewer does
  not distort the bound.

## What each mechanism gains

Each row removes one mechanism from the tests of `internal/api/live`, which run in virtual time. Slow viewers have two
1.5 Mbit/s feeds for 30 s.

| mechanism | with it | without it |
| --- | --- | --- |
| window from acks: peak picture age at 500, 1,000, 2,000 kbit/s | 3.6, 2.4, 2.0 s | 25, 20, 10 s |
| 2 s of history: pause, isolation and partial partition 50 ms before a keyframe | no gap | a gap in all three |
| messages sized to the window: peak picture age at 500 kbit/s | 3.6 s | 3.8 s |
| keyframes before other frames | 3.6, 2.4, 2.0 s | the same |

Keyframe priority gained nothing in that test, whose two cameras have their keyframes at the same time. It stays so that a
newly opened feed's first picture does not wait for a turn. Small messages exist for another reason than their 0.2 s: a
browser sees only whole messages, and 16 KiB takes longer than the 350 ms silence timeout below 375 kbit/s.

There is no keyframes-only mode. It would need a probe to find out when to leave it. Sending as much of each GOP as fits
reaches the same limit by itself and is back at the full rate within 500 ms of the link recovering.

Peak picture age when the viewer's node fails, with no network delay: killed 34 ms, paused 350 ms, isolated 400 ms, cut
off from the owner alone 600 ms.

## CPU

`BenchmarkDelivery`: 200 viewers over loopback TLS, node and viewer together, in µs per delivered frame, two runs each, with
the profiler on, on a shared 8-core machine.

| variant | one feed per viewer | four feeds |
| --- | --- | --- |
| as built | 103, 105 | 60, 63 |
| net/http's 4 KiB write buffer (two writes for most frames) | 109, 120 | 73, 68 |
| at least 10 ms between writes | 104, 100 | 59, 60 |

The handler's own share is about 23 µs, of which 14 are the write system call. Holding frames back to batch them gained
about 3% for up to 10 ms of delay, so the one-line change was not kept.

## The browser

The socket is on the main thread, so one clock serves the requests and the marks. Up to four workers decode and draw. They
start with the page, because the node that serves their scripts may be dead by the time a feed opens.

Mistakes on the way:

- **Replay by back-pressure.** The reader first requested 60 s and stopped reading 4 s ahead of the position. A paused
  wall would hold one response open per feed, and a browser opens only six HTTP/1.1 connections to a host. It now requests
  20 s at a time and reads each response to its end.
- **Drawing every due picture after a seek.** Stepping back one frame flashed the keyframe first, and a quick second step
  started from there; the browser test caught it. A picture is now shown once its successor has been decoded.
- **Taking cluster time from each response.** One slow response moved the console's clock back by seconds. The estimate now
  moves only when it falls outside the bounds that a request and its response give.

Click to first picture was first timed on a saturated 8-core machine with software rendering, where it follows the load:
p50 172 ms at a load average of 40, and 265 ms at 95. Drawing the first picture without waiting for a refresh, and
subscribing before the list is rendered, gave 216 ms at 95. Seeking, which neither change should affect, improved by the same
factor in that run, so they showed no gain and were not kept.
