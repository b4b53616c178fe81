# Viewers on lossy and long links

## Problem

`lossy-viewers` has phones on one feed with 3% loss, tablets on four feeds with 1% loss, and command posts behind a satellite with a round trip of 600 ms. The nodes' default
congestion control is Reno. The phones had 48% of their frames on time, and the tablets almost none at the full rate.

## What each change gains

Single runs on a shared 32-core machine, in percent. A range is over seeds. The first two rows had a simulator lag of 50 and 180 ms at p99, and the others under 3 ms.

| version | phones on time | tablets at the full rate | satellite at the full rate | satellite frozen |
| --- | --- | --- | --- | --- |
| 69c46fe9 | 47.7 | 0.8 | 47.1 | 10.5 |
| BBR | 100 | 61 | 1.7 | 31.7 |
| plus no capacity sample in slow start, windows and timeouts from the round trip, and restarts of BBR | 100 | 99.3 | 93.2 | 9.3 |
| plus a start on the low rate | 100 | 98.8-99.3 | 91.8-93.5 | 4.0-4.8 |
| plus padding that opens TCP's window | 100 | 98.4-99.3 | 92.3-95.1 | 2.3-4.4 |
| plus a larger first window, and no previous GOP at the return to the main video | 99.86-100 | 98.5-99.7 | 91.2-92.2 | 2.4-3.6 |
| plus small messages in slow start, and a lag of 250 ms on the low rate | 100 | 98.3-100 | 92.1-93.2 | 1.6-2.0 |
| that without the restarts | 100 | 98.3 | 92.2 | 8.3 |
| that without the four steps for slow start | 100 | 99.1 | 90.8 | 9.8 |

## Findings

- **BBR alone made the satellite worse.** Slow start looked like a saturated link, so the feed fell to the low rate, and a probe of 250 ms cannot measure a link whose round trip is 600.
- **BBR pauses every 10 s** to measure the round trip, with 4 packets in flight for 200 ms plus a round trip. A stream of 30 frames a second is never idle, so it never skips that.
  Selecting Reno and then BBR again restarts its timer and keeps the congestion window. The pause exists to drain BBR's own queue, which the node's window limits anyway.
  Choosing a loss-based algorithm for long links was not built: a satellite link with loss would collapse.
- **After that, all frozen time was the start.** The handshakes take 1.8 s. TCP then needs six round trips to carry a cached GOP and catch up, and delivers in bursts a round trip apart.
  A low-rate keyframe fits in the first window.
- The low rate alone leaves the window too small for the main video, so padding grows it, more slowly than slow start could. The gain of the padding alone is within the noise of these runs.
- Messages of 16 KiB took 210 ms each at the first pacing rate, which was a freeze after the first picture.
- A viewer skips 300 ms of video at a change of track, and its buffer is still empty at that time. Sending the low rate 250 ms late moves that skip into time that has already passed.
- Adding a round trip to the window's queue allowance on every link raised the peak picture age after a slowdown from 0.9 to 1.4 s, at a round trip of 50 ms. It is now the larger of the two.

The start on the low rate uses the kernel's round trip, so it does not apply behind a reverse proxy. The one that the acks measure would take a busy browser for a satellite.
