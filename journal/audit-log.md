# Audit log

## Problem

Each view is audited, also without a quorum and during 300 joins in 10 s, whose median target is 20 ms. The log must
survive a lost node, outlast retention and be searchable. 600 dispatchers produce an estimated 100,000 events a day.

## Prior systems

Vault (`vault/audit_broker.go`) logs each request synchronously and returns an error if no backend took it. That suits a
secret store. Here it would let a stalled disk take live video away, so only changes and exports wait, and for a bounded time.

## Where the events go

| option | outcome |
| --- | --- |
| etcd | Not built: it needs a quorum, and every node mirrors all keys in memory. |
| Two copies, like footage | Not built: it needs placement, repair, draining and a search across nodes. |
| Append-only files on every node | Not built: replication by byte offset is simple, but every search is a scan. |
| Pebble on every node | Chosen. At 121 bytes an event, indexes included, a year is about 4.4 GB a node. |

A process numbers its events under a random origin ID, so an old or empty disk cannot reuse a number. Peers compare one
count per origin and relay what is missing, which also restores a replaced node.

## Measurements

`go test ./internal/audit -run none -bench . -cpu 2`, on a shared 8-core machine that other work kept busy. The absolute
times are therefore pessimistic.

| wait per caller, 300 at once, three nodes | time |
| --- | --- |
| Queue the event | 1.1 µs |
| Wait until a peer has synced it | 43 ms |

Waiting would by itself miss the join target, so views only queue. The 43 ms is also the window in which a destroyed node
loses view events.

| first 100 matches among 1,000,000 events | first run | run at a load average above 100 |
| --- | --- | --- |
| Newest | 1.4 ms | 4.0 ms |
| By user | 3.7 ms | 7.3 ms |
| By camera | 8.7 ms | 16 ms |
| Text that does not occur | 1.5 s | 8.5 s |

The first version scanned until a page was full. At 1.5 s per million events, a year would have passed the 50 s request
timeout and returned nothing. A page now ends after 3 s with a cursor. A text index was not built.

## Incomplete copies

Searches first read the local copy alone, so a node on an empty or old disk answered with part of the log. A flag set after
one catch-up was not built: a partition makes a copy stale again. Each search instead fetches the peers' counts with the empty
push that replication already uses, so it works with nodes of the previous release. Refusing to answer while a node is
unreachable was rejected, since the log is needed most after a failure. The answer names that node instead.

## Index nodes

The copy on every node, the relay every 10 s and the comparison by empty pushes were later replaced: see [index-nodes.md](index-nodes.md).
