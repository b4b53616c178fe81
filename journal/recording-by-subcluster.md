# Inventories and reads in a divided cluster

## Problem

Every 2 to 10 s, each node fetched the whole inventory of every node, with an `ExpiredBefore` entry for every camera of the cluster, and
compared all of it. By calculation that is 138 MB and 1.4 s a round for each node at 100 nodes and 40,000 cameras, also when nothing records. Every
replay asked every node, and two absent nodes anywhere made every gap `unavailable` and failed every position search.

## Inventories

`BenchmarkInventoryRound` is one node's round with the answers of its 11 peers, in a subcluster with 20,000 cameras of 5 spans. Times are CPU
time on a shared machine, and include the peers' work. The first row is commit ee665e8 on 12 nodes.

| | nothing records | 4,000 cameras record |
| --- | --- | --- |
| whole inventories, within the subcluster | 409 ms | 423 ms |
| changed cameras only | 3 ms | 113 ms |

Of the 113 ms, about a third is the peers reading their changes from their stores. In a cluster they do that once for all callers.

The store marks each camera whose contents change. Each process numbers those changes, and a caller passes the last number that it has. A peer that returns after
an outage therefore sends only what changed meanwhile. The comparison covers the cameras that changed in this round or the last, and those with an open
result: too few copies, missing or unarchived frames, even if retention hides that now. Any change of a node's presence, domain, drain or disks compares all
cameras twice. After a repair the open set is empty, and a round compares nothing (`TestComparisonFollowsChanges`).

Options that lost:

- **One node compares for its subcluster.** It saves 11 of 12 comparisons, which are under 2% of a core. Each node's own catalog is the
  witness that tells `lost` from `unknown` and makes a removal safe, so that would have needed a second replication.
- **Only the changed spans of a camera.** A recording camera resends all its spans in each round, 56 bytes each. That is under 5% of a node's video at 20 spans
  and 1.5 Mbit/s, and the comparison reads them anyway.
- **A journal in place of the catalog file.** The file is now written only after a change. A fifth of the cameras change in every round, so a journal saves at most
  four fifths of at most 1 MiB/s.

## Reads

A node could ask all nodes of another subcluster itself. It then needs that subcluster's catalog, evacuations and failure detector, and a warm connection to
every node. Instead one node of the subcluster runs the same local query and returns its part. The caller picks it in its own domain, where it is near
and where a site's death takes both or neither. Frames still come straight from their holders.

A record is only as current as the mirror. A node without a quorum may have missed a move, so it asks all subclusters.

A position search asked about each camera's gaps in turn, which would have been a call to another subcluster for each. It is now one call for each subcluster:
164 ms for 100,000 cameras on 6 loaded cores (`BenchmarkPositionSearch`), beside 10 ms for the search itself.

## Completeness by domain

"All absent nodes are in one domain" proves nothing unless the copies were spread. The catalog knows that for what it has listed. The open case is the last
seconds of a pair within one domain, which placement chooses when no other domain has a usable node.

The first plan was a marker in the control state, committed before any such pair. It is not needed: a pair whose two members vanish stays in its record,
as the current pair or as an unsealed one, until a member seals it. So an answer is complete if no pair of the record lies among the absent nodes, the catalog
lists no acknowledged frame that only they have, and this node has a quorum. Without a quorum the absent domain may have it, and pairs that no record here shows.

One window remains. A pair within one domain that is formed and sealed again between two inventories, just before that domain vanishes, leaves a gap that
reads `unknown` or `not_uploaded` where it should read `unavailable`. It cannot read `lost`, which needs every disk.

After a power failure, a node used to trust its disk only once every frame had two copies again. With a dark site that is hours. It now also does when no
catalog of any present node lists a frame that none can read, since an old or empty disk would show there.

## Draining a subcluster

Repair stays within a subcluster, so its last two nodes could never be drained. Merging the inventories of a second subcluster into the comparison would have put foreign
cameras into the catalog, where a canceled drain turns them into false losses. Copies in another subcluster count like archived ones instead. The source sends one copy, after it has
added that subcluster to the record, and that subcluster's own repair makes the second.
