# Degraded nodes and repeated stalls

## Problem

A node that answers late is reachable, so it kept its cameras. `degraded-node` was 81.8% on time, with pictures 10 s old.
Separately, two brief stalls raised the takeover damping to 2 s, which viewers paid at the next real failure.

## Design

- **Relative judgement.** Each node compares a peer's heartbeat round trip with its other peers', and lists the slow
  ones in its heartbeats. A slow observer sees all peers alike and lists none; so does every node under uniform delay.
  Each node computes the verdict itself, because the slow node's own heartbeats are the late ones.
- **Load probe.** A slow port is fast once it is idle, so a timer alone would bring the node back to fail again. Before a
  report ends, each peer sends it a normal node's traffic for a second, and it echoes that.
- **etcd.** A slow leader keeps its term and delays both steps of every hand-over. A leadership transfer would have to
  cross the slow link. The first fit voter gives itself Raft's `MsgTimeoutNow` instead.
- **Damping** now spares watched cameras. It exists to keep overload from spreading, and they are a small part of the load.

The probe and the election were not measured by themselves.

## Results

One run each, side by side on 32 cores of a quiet host, before the mesh was polled and before viewers left degraded
nodes. Peak picture age in ms.

| scenario | on time | p50 | p99 | max |
| --- | --- | --- | --- | --- |
| `degraded-node` | 1 | 428 | 923 | 1,096 |
| `repeated-stalls` | 1 | 831 | 1,066 | 1,199 |
| `node-faults` | 1 | 412 | 766 | 898 |

New sessions started a median of 444 ms after the delay began, and 615 ms after the port slowed.
In the deterministic simulation, the damping change alone took the peak after two stalls from 2.1 s to under 1.2 s.

## Limits

- A node with prompt heartbeats and slow shards is not degraded. It sheds load.
- On a host that withheld 40% of the CPU time, runs of `degraded-node` changed the degraded set 12 and 16 times
  instead of 6. They were invalid by simulator lag, and had no violation.
