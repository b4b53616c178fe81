# WHIP, and the age of a phone's picture

## The problem

The LIVE mark promises a picture of the last 1.5 s. The bonded protocol measures that from the agent on. A phone's worst delay is before the
gateway, in the browser's pacer and the carrier's queue. The sources' timeline dates frames by their arrival, and takes a lateness that lasts
for a slow clock. So it absorbs exactly this delay.

All figures are from `node test/browser/caller-benchmark.js` on a shared host of 32 cores, one run each. The phone draws the time into its pictures, and the wall reads it back at each refresh.

## The bound

| option | result |
| --- | --- |
| Arrival times, as for RTSP | While the delay grew from 40 ms to 1.8 s, 294 of 2,401 refreshes showed LIVE on a picture older than 1.5 s. |
| The wall clock in sender reports | Not tried. A phone's clock is not ours to trust. |
| RTCP XR receiver reference times | Not tried. They need support in the sender, and ICE's keepalives give a round trip without any. |
| The least transit time less the least round trip, both over 15-30 s | 0 of 2,401 in the same run, and 0 in every other condition. Chosen. |

A sender report says which timestamp is current as it leaves, so it reveals the sender's own queue. Packets count as samples too, because reports
are rare, and the least transit time must be sampled when the round trip was least.

The first design added the round trip to each frame's `ExtraAge`. That needed a new field from the reader to the emitter, and the timeline would still have held
every frame that was 500 ms late until it knew whether that was a pause. Passing the earliest capture time as the arrival time needs neither.

Wrong guess: that every sender answers ICE keepalives. ffmpeg 9.0 answers one during the handshake and none later, so its tile turned to
"delay not known" after 30 s. It does answer NACKs, so the gateway requests a packet that it already has every 3 s, and times that.
This is also why the gateway is a full ICE agent: a lite one sends no checks, and has no round trip.

## Loss

pion's NACK generator runs on a fixed timer and reorders nothing. The reorder buffer needs the same list of missing packets, so it sends the
requests itself: at once, and again after each round trip.

| 2% loss each way, round trip of 80 ms | LIVE, % of the time | age p50 / p99, ms |
| --- | --- | --- |
| Keyframe requests only | 95.1 | 312 / 1,328 |
| With retransmissions | 100 | 240 / 345 |

Chromium offers no NACK for audio, so a gap in the sound waits only 40 ms.

## 500 cameras on one port

`go test ./test/gateway -run - -bench Gateway/whip -benchtime 1x`, in a network namespace of its own so that the kernel's drop counter is the benchmark's. The host's load average was 80-150 throughout.
pion reads a shared UDP port in one goroutine, which needs 0.2 cores for 90,000 packets a second.

| reader | datagrams dropped by the kernel | every recording whole |
| --- | --- | --- |
| pion's own socket, with 8 MiB | 1,490,000 of 8.4 million | no |
| Eight polled sockets of 16 MiB, read in batches, one mutex for all | 540,000 and 870,000, in two runs | no |
| The same with a mutex for each socket, which the reader only tries | 0 of 5.7 million | yes |

The second row's buffers stayed full for 10 s, so that was no short stall. The likely cause is writers that were descheduled while they held the mutex. The rows are single runs at
different loads, so they do not say exactly what each step gains. The last took 5.0 cores, and 6.0 with no drop in a later run at a higher priority. One goroutine remains the limit of a port.

## ffmpeg

- It drops a DTLS ClientHello that arrives before its ICE has finished. With pion's first retransmission after 1 s, its handshake took 998 ms. A first retransmission after 100 ms gave video 136 ms after the offer, and was a mistake.
  On a round trip of 120 ms it is spurious, and ffmpeg then sent at an eighth of real time for the rest of the connection. Every test with ffmpeg had run with no delay. The timer is
  pion's again, so ffmpeg starts 1 s late. A sender that may be the DTLS client, as a browser may, is now made the client, and repairs a loss by its own timer.
- It reads only the answer's first candidate, and exits if that is TCP. pion's order varies. The browser test hid this, because it restarts the encoder.
- It hung for ever when the gateway closed DTLS in order, so an upgrade stopped a camera that a crash did not. A sender that cannot be the DTLS client now gets no alert.
- It logs a failure to read the response to DELETE. A body did not help: its trace shows that it parses the status line as a chunk size.
