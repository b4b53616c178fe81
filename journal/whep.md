# WHEP

## Where it runs

| option | result |
| --- | --- |
| On the gateway, which has a WebRTC port | The gateway would need viewers' credentials and a live connection for each feed, and a site without one could not use WHEP. |
| **On each node, beside RTSP** | Chosen. A session is one more cursor in the fan-out cache, and one more supervised stream. It costs a port, which is closed by default. |

The port and the handling of offers moved out of the WHIP server into `webrtcport`. The following of a feed and the packetizer moved out of the RTSP server into `rtpfeed`.

## What is refused

Nothing is transcoded, so the node reads the camera's current frames before it answers. A presentation offset alone does not prove B-frames, since an MPEG-TS encoder may add a
constant one, so the check looks for a picture that is shown before its predecessor. The first version looked for 250 ms only, which a slow camera would pass, and
ended a session at any keyframe that was no IDR picture, although a player needs one only where it starts.

AAC could have been a refusal too. Most IP cameras send it, and most players offer audio whether they need it or not, so the video plays and a header says why there is no sound.

## The cached GOP

A join sends up to a GOP at once. The guess was that a player would then keep the GOP's age as its delay, so frames are never dated ahead of their sending.
Seven joins to a 720p feed with 2 s GOPs, in Chromium with the `whip-whep` client, on a busy host:

| timestamps | offer to first picture | wait in the jitter buffer, 1 to 3 s after that |
| --- | --- | --- |
| As captured | 61 to 94 ms | 0 to 1 ms |
| Never ahead of the sending | 48 to 122 ms | 14 to 38 ms |

The guess was wrong for Chromium, which adds no delay either way. With the captured timestamps, however, it drew every picture on arrival, and so had no jitter buffer.
The clock stays for that. Other players were not measured.

## Loss

The first version fell to keyframes after any one receiver report of 25%. Chromium adds a report to each NACK, and that report covers only the few packets since the previous one,
so a loss of 3% often read as 25% or more. The node now averages the reports of a second, each weighted by its packets. Frames that Chromium decoded in 15 s, of 450,
through a relay with a round trip of 80 ms, in single runs on a busy host:

| loss | each report alone | averaged |
| --- | --- | --- |
| 3% | 295, frozen for 5.8 s | 447 and 445, frozen for 0.9 and 0 s |
| 10% | 67, frozen for 13.4 s | 433, frozen for 3.8 s |
| 35% | not run | 139, and all of them once the loss had ended |

## Not done

There is no bandwidth estimation, since the node cannot change the bitrate. Changing to the low rate within a session would need a keyframe at each change, which the fan-out
avoids by letting its viewers keep two decoders.
