# Finding holders and missing copies

## Problem

Replay must find the nodes that hold a frame, and repair must find frames with one copy, including after a disk was
silently rolled back. Neither may cost more as footage accumulates.

## Options

BookKeeper's AutoRecovery (bookkeeper.apache.org/docs/admin/autorecovery) keeps each ledger's nodes in ZooKeeper and
selects the ledgers of a failed node from that metadata. At one record per camera and minute we would have 17 million
records in etcd. They would also say where copies should be, not where they are, so an old disk would go unnoticed.
Hash trees were considered too, but two copies are cut into different commits and can be on any pair of nodes.

Sequences are consecutive and ownership is sticky, so what a node holds of a camera is a few ranges. Every node fetches
all nodes' ranges and subtracts them. An empty disk, an old disk, a corrupt extent, a dead node and a drain all become
the same case. The only holder of a frame is the node that copies it, so there is no coordinator.

One comparison for 4,000 cameras on 8 nodes (`BenchmarkCompareInventories`) takes 11 ms with one span per camera, and
83 ms with 20. It grows with agent restarts and failovers, not with hours. The interval grows with it, up to 10 s.

## Frames in flight

The two copies are committed up to one interval apart. A frame is therefore judged one round after it first appears,
and a node answers only after committing what it had queued. An absent node's last span is assumed to continue until
the repair delay ends. Otherwise each crash would copy the last seconds of all its cameras at the worst moment.

## Result

In `disk-loss`, the nodes reported two copies again 4 s after the return of an empty disk (123 MB) and 5 to 7 s after
that of an old disk (about 500 MB). After a permanent loss (966 MB) it took 39 s, of which 30 s is the repair delay.

## Wrong guess

An absent node first counted as evacuated when the remaining nodes had no deficit. A test with one node absent, one
emptied and one restarted then reported its footage as not uploaded, although the absent node had the only copy. A node
whose inventory was never seen is now never evacuated.

## Losses across restarts

The knowledge that a frame once existed was at first in memory only. Nodes now store a catalog, so a range whose copies
are both destroyed reads `lost` after all nodes restart (`TestDestroyedFootageIsLostAcrossRestarts`).
