# The management channel, and keys over the air

A new key, a changed source or an upgrade meant a visit to each vehicle, and a log could not be read at all. All four need requests, bulk data in both
directions and desired state, over a session that ends at every takeover, below live video, and at no cost to a camera that nobody manages.

## The transport

| option | why not, or result |
| --- | --- |
| A second connection, HTTPS from the agent to any node | Not built. It needs a second credential and TCP, which some carriers' private networks block. It would not know which modem is unmetered, and its queue would delay video. |
| QUIC or another stream inside the session | Not built. Its state is on the owner, so each takeover ends it, and a resumable layer is needed on top anyway. The agent's core has no goroutines, which lets the simulator run 4,000 of them. |
| A fifth series of frames | Not built. The series field has two bits and is full, frames are replicated and stored, and they go only one way. |
| Stateless reads of chunks | Chosen. |

A Read names an object, an offset and a mask, and the holder answers with chunks. Only the reader has state: which chunks it lacks. A call is a read of the method's answer, a desired
state is a read of a document, and a release is a read of a file. So one state machine, `transfer.Reader`, serves all three, and a takeover is only a loss of some chunks. Requests take talk-back's route,
to all members, which was moved to `cameraroute`.

The object's version in each chunk keeps the answers of two runs of an agent from being joined.

### Staying below video

The uplink already has a scheduler, so chunks take the place of backfill, and the caller's window of 64 chunks is only flow control. An answer of up to 256 bytes
goes even when video fills the link, so a key can be rotated there.

Strict priority was wrong for longer answers. Over a link narrower than the video, a log of 20 kB had not arrived after 120 s, and that is the camera whose log is needed. A chunk that has waited
for a second now goes all the same, which costs that link 9 kbit/s.

The downlink had no congestion control, since it carried only acks. A download's queue delays those acks, and a late ack makes a path look stalled. The round trip is no
usable signal: an owner handles an unwatched camera's datagrams in batches of 128 ms. The chunks therefore carry their time of sending, and the reader follows the one-way delay, as LEDBAT does. Loss
counts only above a quarter, because radio links lose several percent with no congestion.

In virtual time, with 30 ms each way:

| case | result |
| --- | --- |
| 4 MB to an unwatched camera over 4 Mbit/s | 23.5 s, where the link needs 8.5 s. The longest wait in the queue was 105 ms. |
| 3 MB with 5% loss each way, a takeover and an outage of 10 s | 15.3 s |
| 500 kB in either direction beside watched video on 1 Mbit/s | Every frame arrived live within 100 ms. |

The first case uses 36% of the link. The owner's batches release a whole window at once, and the window is what the queue takes in 30 ms. That harness has no pacing at the node,
which the real one has. A download is background work, so this was left. Real agents on loopback fetched a release of 23 MB in about 14 s.

The queue of a TLS connection holds 32 replies, and a burst of chunks would have displaced acks. The node therefore paces each camera at 16 chunks in 8 ms.

### Applied state

The first plan was a field in the agent's status. Settings and upgrades each asked for 300 to 400 bytes, and a status of eight modems has no such room. The report is now its own message, which the owner
adds to the details of the status. It reaches the index nodes and outlasts the connection with no new code in the directory. The owner holds back details whose report has not arrived, or a lost
packet after a takeover would have erased the report for a second.

## Keys

The packaged agent cannot write `/etc`, so a rotated key must be in the spool directory. An existing rule says that a spool alone cannot pose as its camera. The rotated keys are therefore encrypted under the
configured key, which also makes a newly installed key start with none. The price is that a lost spool disk now needs a new key.

Three things looked simple and were wrong:

1. **Reusing `RotateKey`.** It is the operator's act: it ends a revocation, and a merge after a restore takes any revocation before `RotatedAt` as ended. A stolen device that was revoked in the lost
   history could have rotated in the restored one, and stayed valid. `RenewKey` refuses a revoked record and leaves `RotatedAt`.
2. **Raising `KeyGeneration`.** The members then drop the camera's stream and issue a new incarnation. In the core's test, 22 frames up to the next keyframe did not arrive live. Without it, all do, and the
   rotation costs one handshake: 125 ms at a round trip of 60 ms.
3. **A fresh key for each request.** A commit can land after its request has failed, so the agent may never drop a key that it has offered. It offers the same one until a session uses it. That key may be in a copy of
   the device that was made since, so the cluster then rotates twice.

A node without a quorum refuses no key, so an agent that restarts between the commit and its next handshake would repeat the old key for ever. It alternates every 3 s while a key is pending.
The call names the key and the spool that the calling node expects, or an owner with an outdated record could let a revoked device answer for the camera's new key.

`TestKeyRenewalsAmongRandomFaults` adds renewals, committed up to 2 s late, to the deterministic simulation. 5,000 seeds had 20,463 renewals, 1,562 revocations, 334 restores and no violation.

## The log

The log is kept in the spool directory, because the lines before a crash are the ones that matter. Two first versions were wrong. It could take the 4 KiB that the spool frees for an alert on a full disk, so it
now stays in memory below 4 MiB of free space. And it gave the administrator of one group the lines of the vehicle's cameras in other groups, which the agent now leaves out.

## Figures

All are from a machine with 32 cores at a load of 40 to 200, so the tails include its stalls.

`go test ./test/networks -run XXX -bench Management -benchtime 1x`: six real agents at 1.5 Mbit/s, each watched, on one link of 5 Mbit/s with 40 ms each way and 1% loss, for 20 s.
Each repeats the operation, a log of 200 kB that compresses to 60% without a pause, or a rotation every 2 s.

| transport, operation | median, longest duration | frames on time | age p50, p99 | peak picture age |
| --- | --- | --- | --- | --- |
| UDP, none | | 100% | 106, 278 ms | 921 ms |
| UDP, log | 1.3, 3.0 s | 100% | 106, 218 ms | 355 ms |
| UDP, rotation | 0.9, 1.4 s | 100% | 106, 375 ms | 555 ms |
| TLS, none | | 99.86% | 109, 368 ms | 592 ms |
| TLS, log | 1.2, 3.8 s | 100% | 115, 498 ms | 902 ms |
| TLS, rotation | 1.0, 1.5 s | 100% | 109, 482 ms | 812 ms |

`go test ./test/agent -run XXX -bench FleetRotation -benchtime 1x`: one call rotates all keys of emulated cameras on three nodes, with one in ten watched.

| cameras | duration | failures | peak picture age before, during |
| --- | --- | --- | --- |
| 10 | 1.0 s | 0 | 434, 336 ms |
| 4,000 | 33.5 s | 0 | 635, 929 ms |

A rotation takes about a second, and a request runs 128 at a time, which gives the 33 s. That limit is deliberate: each rotation is a handshake and a commit.
