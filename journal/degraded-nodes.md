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

With the polled mesh and viewers that leave, `degraded-node` gave 425 / 881 / 1,030 and `node-faults` 536 / 767 / 959.

## A race that damping had hidden

Four further runs of `repeated-stalls` gave a p99 of 1,463, 1,365, 1,358 and 1,070 ms. We first blamed the polled mesh, but
the third of these ran without it. The histories showed new sessions 900 ms into a 700 ms stall: two nodes return a few
heartbeats apart, and the third took over from the later one in between. A node now waits 200 ms after it regains a majority.
Four runs then gave 1,077, **1,106**, 1,047 and 1,080 against a target of 1,100.

## Limits

- In `degraded-node` one node logged 6 and 14 changes of the degraded set, where 4 would do. We did not trace this. A
  node that is briefly unreachable leaves the set, which may explain it.
