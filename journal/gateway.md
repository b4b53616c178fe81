# The gateway

## Problem

A phone, another agency's drone or a traffic camera cannot run the agent. Each needed an agent that somebody managed by hand, with a stream
key on its host. If that host died, a second one counted as a clone and waited for approval. The cluster must still store no private stream key,
and the revocation of a secret or of a gateway must be as strong as that of a key.

## Who may send a camera's frames

| option | outcome |
| --- | --- |
| The push secret derives the camera's stream key. | No claim is needed, and revocation is unchanged. But whoever has the URL could connect as an agent, and a revoked gateway would keep every key that it has seen. Not built. |
| Each move between gateways is a key rotation. | The merge after a restore orders keys by their revisions, so an automatic move could outrank an operator's revocation. Not built. |
| The record's public key is the secret's digest, and a separate field delegates the camera to a gateway's key. | Chosen. `Revoke`, `RotateKey` and the merges needed no new rule. A claim is an ordinary edit, which ends the epoch. |

A gateway's key for a camera depends on the secret. The spool then tells by its existing rule which frames came under a revoked key, and withholds them.

The first version relied on the gateway to send nothing while its claim was pending. That would have made every reconnect wait for etcd. Now the record
itself admits no gateway while an epoch from before the move is unsealed, and the agent connects without waiting for the claim. Each refusal causes a claim, whose answer says whether
the secret is gone or another gateway has the camera. That one trigger was chosen over a comparison of each heartbeat's answer with the running sessions, which a stale node would make wrong.

Two errors were found by others' checks. The edit first raised the epoch by one, which lies inside a three-member reservation: 11% of the simulation's seeds showed an epoch conflict.
And a gateway's revocation first reported success from the cached records, although a configuration ends only after the commit that replaces it. It now passes those records through an edit, which waits.

## The backlog of a gateway that returns

A camera has one session, and another gateway now has it.

| option | outcome |
| --- | --- |
| Borrow the camera for the upload. | Fine for the second of video after a crash, but a gateway that was cut off has hours. Not built. |
| Copy the spool to the holder. | Needs connections and trust between gateways, and a merge of runs in a running spool. Not built. |
| Upload over the API into the repair path. | A second implementation of time correction, withholding and sequence binding. Not built. |
| A second session that sends nothing live. | Chosen. The agent is unchanged, and the shard has one more field. |

That session's incarnation must not count as the latest grant. Otherwise the holder's next handshake would get a new incarnation, and its viewers a gap.

## Simulation

`TestRandomGatewayFaults` moves each camera between three gateways, under all the faults of the nodes. The agents, the record's edits and the shards are the real code; the claims are a model.
It found two errors that the tests with processes had not:

- An owner that had not heard of a move kept the former holder's frames for its next configuration, and showed them live. That could have admitted a revoked gateway's frames. A stream now continues only if the record admits the same senders.
- The merge after a restore took the enrolled spool from the surviving record, so the present holder waited for an approval. That was 1% of the seeds.

6,000 seeds then passed, with 29,820 moves. Their memory limit, where they have one, is four times the usual: under that one, live video left backfill so little room that 5 of 7,000 seeds took minutes to upload.
The generator has the usual limit again, since the larger one hid that fault, which is [fixed](failover-tail.md#causes).

## Who pulls a camera

Heartbeats in etcd would be mirrored to every node each second. A camera's own connection state cannot tell a dead gateway from a failing node. So each heartbeat goes to all three index nodes,
which keep it in memory, and the node that took it merges their tables and applies rendezvous hashing. This only decides who tries; the record decides who may.

- A gateway must itself have been online for 3.5 s before it treats a holder as dead. After an outage of the nodes, the first to report would otherwise take every camera.
- A successor claims a working camera only at its first picture, so a move leaves no gap. That includes a holder that is stopping, which the first version treated as dead.
- A gateway whose pull fails lists the camera in its heartbeats, and the next one tries. The holder stays, so a camera that is down causes no commits.

## SRT's secret

SRT sends its stream ID in the clear, and the listener must know the passphrase beforehand, which a digest cannot give. The stream ID is therefore a hash of the secret, and the passphrase a
keyed hash of the digest, under a key that only nodes have. Neither an observer nor a revoked gateway has both.

## Cost

`BenchmarkGateway`, on a host whose load average was between 30 and 120. docs/performance.md has the figures.

The agent's event loop visits every camera at each event, which suits a vehicle. Each gateway camera therefore has a loop of its own.

With one gosrt listener, 500 SRT cameras showed 74.8% of their pictures live, and took 38 s to move to the second gateway. A listener reads all callers on one goroutine and sends their 100 acknowledgements a second under one lock.
Sixteen listeners on one port, with `SO_REUSEPORT`, gave 99.9% and 2.6 s, for 6.4 cores instead of 5.2.

In the profile of that run the agent's loop takes 15%, MPEG-TS parsing 12%, sending datagrams 7% and the spool's writes 6%. gosrt's timers, the scheduler and the collector have most of the rest. No single part
is worth a redesign at 65 to 105 cameras a core. Batched sends would gain at most those 7%.

Those runs competed with other work at equal priority. With a higher priority the gateway took more cores (4.8 to 7.6 instead of 3.0 to 6.4), and RTMPS's p99 fell from 170 to 16 ms. The published run is that one.
`GOGC=300` saved 6% and 23% in one run each. It is not the default, because it also doubles the heap while the disk is stalled, when 500 cameras can hold 4 GB.
