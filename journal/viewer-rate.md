# Choosing each viewer's video rate

## Problem

A tablet with 2 Mbit/s watches four feeds of 1.5 Mbit/s. Shortening GOPs left its pictures 2 to 4 s old. The node must
move it to the low rate and back, without flapping and without effect on other viewers. It must also follow a camera
whose own links force the low rate.

## Decisions

| question | chosen | rejected by reasoning, not built |
| --- | --- | --- |
| How does the node learn of the agent's switch? | From which series has the newer picture. | A message: it can be lost, and it needs state across failover. |
| What does a viewer receive? | One video series at a time. | Both: the weak downlink is the case to solve. |
| When does a feed drop? | When the measured capacity is too small. One sample decides for all feeds. | When its frames wait: a pause of the viewer looks the same, and feeds would drop one by one. |
| When does it return? | After a probe with padding. | Trying the main video: each failure is two visible switches. |

The flow-control window is no measure of capacity, because it keeps growing while the connection is not saturated. A
sample is 250 ms of consecutive saturated acks without the longest interval, so a 300 ms pause drops no feed.

## Measurements

In virtual time (`internal/api/live`, four feeds), samples on a 4,500 kbit/s link with 40 ms of delay were 4,490 to
5,090 kbit/s. On 2,000 kbit/s with 120 ms they were 1,820 to 2,740, after 1,010 and 1,320 during the join, when each
keyframe waits for an ack. The gap between 70% and 90% absorbs most of that error.

The first probe sent 3 bytes per acknowledged byte after 16 KiB, and delayed audio by up to 604 ms on the second link.
With 2 bytes after 8 KiB the worst of 15 runs was 548 ms. This is the design's cost: a listener on a weak downlink has a longer delay.

`fieldcam sim scenarios/field-viewers.json` on a shared 8-core machine:

| seed | simulator lag p99 | slow viewers' picture age p99 | their switches a minute | on time | full rate |
| --- | --- | --- | --- | --- | --- |
| 24 | 2 ms | 542 ms | not recorded | 99.99% | 98.6% |
| 9131 | 8 ms | 491 ms | 0.11 | 99.99% | 99.6% |
| 9131, an earlier build on an overloaded machine | 359 ms | 885 ms | 0.13 | 99.90% | 92.3% |

A slow viewer starts on the main video, so its picture is up to 3 s old during its first seconds. Starting everybody on
the low rate would cost every join a switch and every watched camera the second stream.

A failed low-rate source first took 2 s to be replaced by the main video, which marked the feed degraded. It is now 1.1 s.

## The pacer

Above 100 feeds on a node, frames waited up to 50 ms to share a write. That saved about 5% of the nodes' CPU
([county](county.md)). With it, the median delay at 1,000 cameras was 109 ms, of which the links take about 78, against a
target of 90. It bought CPU with delay for watched cameras, so it was removed.

## Sound

Pictures are drawn on arrival, but sound needs a steady delay. The one audible feed therefore holds both for the
recent peak age of its audio, or the lasting age of its pictures, plus 200 ms.
The delay shrinks by 2% of real time and the sound follows by resampling,
because dropping packets would drop syllables.

At first every late picture raised the delay. A switch to the low rate then paused the sound, and 19 of 20 beeps played
in the 20 s on a narrow link of `test/browser/tracks.test.js` in most runs. Ignoring lateness shorter than 500 ms gave 20 in three of three runs.
