# Talk-back

## The problem

Nothing went from a dispatcher to a unit. The goal was speech at the agent in under 300 ms at the median on the links of `three-modems`, one speaker at
a time, never played late, and in the export as the unit heard it. The downlink had only acks and one message slot in which the newest notice wins, and
an unwatched camera's timers run every 64 ms.

## Where the time goes

`go test ./test/agent -run XXX -bench TalkDelay -benchtime 1x`: 20 watched cameras, 8 presses of 4 s each, three node processes, on 32 cores with a load
average of 60. The delay is from the capture of a packet's first sample to the agent's output, and includes each press's new connection.

| scenario | p50 ms | p99 | max | played |
| --- | --- | --- | --- | --- |
| `three-modems` | 125 | 180 | 189 | 100% |
| `weak-coverage` | 127 | 183 | 197 | 100% |
| `handover` | 129 | 190 | 600 | 99.99% |

The limit is 20 ms to fill a packet and about 37 ms on the fastest of three links of 30 to 60 ms: 57 ms. The jitter buffer adds 60 ms, and the two polls
of the nodes and the connection the remaining 8. The slowest 1% are talks whose first packet was late, since it sets the delay of the rest. The emulated
downlinks have no jitter, so a smaller buffer would measure better here and stall on real cells. It was not tried.

From a real browser to a real agent on loopback, the agent's bound on the age was 100 to 132 ms in Chromium and 121 to 135 ms in Firefox, as the medians
of 5 and 4 talks. That leaves out the sound card's own buffer. A talk adds 67 kbit/s to each downlink and 32 kbit/s to the uplink, measured with records of a second.

## Who holds the floor

| option | verdict |
| --- | --- |
| A lock in etcd | A commit before each word, and no talk without a quorum, which is when it is needed. |
| The camera's owner | A takeover would have to move the floor, the packet numbers and the route of the receipts. |
| **The agent** | It is the one place that every talk passes, and it outlives each owner. |

With the agent deciding, the owner keeps nothing. The talk's ID names the speaker's node, which routes the receipts, and that node sends to all members, since
a node of another subcluster learns the new owner a second late. The refusal of a second speaker costs a round trip over the modems.

`-bench TalkThroughTakeover`, three runs on loopback at a load average of 85, with the owner killed or stopped in the middle of a talk:

| camera | speech lost, ms | largest age, ms |
| --- | --- | --- |
| Watched, killed | 0, 20, 40 | 87-93 |
| Watched, stopped | 0 | 218-264 |
| Unwatched | 0 in five runs, 80 in one | 602-764 |
| Idle | 80-720 | 755-771 |

The watched camera's 40 ms are a loss short enough to be concealed. A talk does not make a camera watched, because that would upload an on-demand
camera's video for a spoken message. The console watches whom it talks to anyway.

## Never late

Cluster time was the obvious stamp, but it follows wall clocks, and an agent learns of a step up to 10 s later. Each hop therefore converts a lower bound on
the talk's origin between monotonic clocks: the client counts from the opening of its socket, nodes use the mesh's offsets, and the agent uses the departure
times that acks reveal. The sender's own session clock would not do. It is the *earliest* arrival of an ack, so a downlink that has delayed everything by 1.2 s
since the handshake looks prompt by it.

A first version used only paths that were up. After a hold of 400 ms, the burst's first two packets arrived before the ack that marks the path as up, and were
lost. A path's offset now stays valid for 10 s.

## Repair

Sending all unconfirmed packets in each message needs no requests, but comes to about 700 kbit/s on three paths. Each packet instead goes once on every working
path, and the receipts name what is missing. The agent waits for a loss of over two packets and delays the rest of the talk, where a telephone would drop
it: "don't approach" must not lose its first word. The delay ends with the talk.

## Which series has the recording

| series | why not |
| --- | --- |
| Audio | It is continuous, so a camera without a microphone would get gaps around each talk, and live viewers would get a track that they do not know. |
| Main, like positions | An idle camera would defer it, and every replay would have it. |
| **Event** | It has no gaps of its own, is never deferred, and only a client that names it gets it. |

That choice had four costs.

- The spool syncs each event, so a frame holds 200 ms of speech, not a packet. It held a second at first, and a killed agent then left 2.04 s of the 2.8 s that it had played.
- Speech could use up the space that a full spool keeps for alerts. It now stops at half of that.
- A timeline reads the event series for losses and pauses, and a console repeats it every 2 s. Each node now remembers which spans are only speech. The first
  timeline still reads them all, about two extents for each second of speech, and for evicted footage one archive object for each talk.
- The verifier of the last release refuses a manifest with an unknown track. A talk's file therefore has the track `event`, and a further field.

## The backchannel

It is opened on demand in its own session, so a camera that nobody talks to gets no further request, and a camera's one backchannel stays free for a recorder.

Our tests' camera is built on the same library as the agent, and accepted the first version. GStreamer 1.22's ONVIF server did not:

| session | result with GStreamer |
| --- | --- |
| Only the backchannel is set up | It silently discarded all speech in 5 of 16 sessions. Its log shows the unused video source failing as not linked. |
| The same, and no `Range` in PLAY | 4 of 18. The guess that its seek caused the losses was wrong. |
| All tracks are set up | PLAY failed with 503 every time, on that seek. |
| **All tracks, and no `Range`** | 18 of 18 played. A spoken sentence correlated with the original by 0.988 in G.711 and 0.999 in AAC. |

The price is a second copy of the video from the camera while the session is open, so it closes after 10 s and not 30. No physical camera was available.

The only AAC encoder in Go that a search found is under the LGPL, and takes 44.1 and 48 kHz, while cameras offer 8 and 16. Ours uses four codewords of the escape
codebook and the whole legal frame size, since the link is local. A synthetic vowel has 28 dB of SNR at 8 kHz and 51 dB at 16 kHz, and a frame takes 0.44 ms.

## The permission

A flag beside the role would need its own rules for delegation, single sign-on and restores. A role between viewer and supervisor has them all. Supervisors and
administrators can therefore talk after the upgrade, and existing viewers cannot.
