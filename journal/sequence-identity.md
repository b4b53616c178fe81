# Sequence identity

## Problem

Nodes store a frame idempotently under (camera, sequence). If an agent gives a used sequence to a new frame, the cluster
acknowledges it and keeps the old one: silent loss. Agents lose power after sending frames that they have not synced,
start offline, and get their disks cloned or restored.

## Prior system

Kafka's idempotent producer (`ProducerAppendInfo.java`) pairs a producer epoch with a sequence that must restart at zero in
each new epoch, and the broker rejects a lower epoch. We took the pair. Kafka also requires each batch to follow the previous
one; we cannot, because live frames overtake the backlog, and old runs' frames must still be accepted.

## Options

1. **Reserve counters in fsynced blocks** and skip the rest of a block after a restart, as first designed. A restored disk
   rolls the reservation back, so the owner must look up whether a sequence was used under another run, and then have the
   agent renumber. After a double failure the owner may not have that history.
2. **A new incarnation for every run**, issued in the handshake. The disk is never trusted for uniqueness.

We chose 2 and did not build 1. Its costs are one sequence jump per restart, and that frames have no sequence before the
first Welcome.

## How it works

The spool names a frame by (run, index). A binding maps an index range to consecutive sequences. The first Welcome binds
the earlier runs that never connected, each with a fixed end, and then the current run with no end. Since the open range
is last, it does not matter how many of its frames survive a crash. A later Welcome with another incarnation renumbers
only frames after the newest one that was ever sent.

A session waits for its binding and its epoch to be synced, but for at most 150 ms, since a stalled card must not stop live
video. Losing a binding cannot reuse a sequence: the frames are bound again, and recorded twice. Losing the epoch lets a
restarted agent accept the previous one, if that epoch's owner and replica are both still running unsealed. Either takes a
stalled disk and a crash together. A copy of the spool that was made before its frames were bound also records them twice.

`TestRandomPowerLossesCostOnlyUnsyncedFrames` runs 120 power losses, online and offline, and checks that no sequence names
two frames and no frame has two sequences. Removing the wait fails `TestSessionWaitsForItsBindingToBeSaved`.

## A mistake

The first version started a handshake on any Reset that named the current session. The same Hello goes out on every path,
so its copy on the slowest path arrives after the session has begun, and its Reset names that session. Handshakes followed
each other without end; with the fault put back, 19 tests fail. Only a Reset that answers a data packet counts now.
