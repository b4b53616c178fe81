# Index nodes and their streams

## Problem

Statuses, the audit log and modem usage each had a replication of their own, from every node to every other. An event on 60 nodes cost 59
pushes and 60 syncs. Each node compared all origins with each peer every 10 s, and fetched every camera's byte counts at each reconnect. A
search, and the start of an alert stream, asked all other nodes. All of that grows with the nodes times the fleet.

## One mechanism

A process numbers its changes under a random origin. A holder keeps a cursor for each receiver and origin. A store supplies the data: the
audit log keeps every event, and a table keeps the latest value of each key.

| question | options | choice |
| --- | --- | --- |
| Who numbers a change? | Each holder numbers all that it stores, as one log. Or the origin numbers it once. | The origin. With a log for each holder, an index node gets every change three times, since it cannot tell that it has it. |
| When does a holder relay? | At once; never; or when the receiver still lacks the change after 500 ms. | The last, and at once for an alert or a waiting search. Never would lose a change at a cut link. The same rule is the merge of a new index node, so that has no code of its own. |
| Who are the index nodes? | Three voters, or three nodes chosen apart from them. | Apart. Voters would need no further links, but they carry etcd, may be small witnesses, and change after 30 s. |
| How does a search reach one? | A typed call for each route, or the HTTP request in a tunnel. | The tunnel for the routes, whose queries hold the caller's groups as functions. Typed calls for the few reads inside other work, such as an export's events. |
| How does a node follow alerts? | A stream, or a poll that the index node holds for 500 ms. | The poll. It fails over as any call does, and each request can carry the subscriber's state. It adds up to one round trip to an alert that closely follows another. |

## Dropping a copy

The first idea was to delete the synced prefix of an origin. A holder could then not serve a receiver whose cursor is below that prefix. If all three index
nodes are replaced while they are down, no new alert of a running process could be stored. Deleting single events also needs code to undo each of the
log's indexes.

A node therefore drops whole origins only, and continues under a new one. The audit log empties its database with one range deletion. It waits for
10,000 events, because the index nodes keep a cursor for each origin for ever.

## Failures and wrong guesses

The seeded test `TestIndexNodesConvergeUnderRandomFaults` runs seven nodes in virtual time, with cut links, stops and moving roles. It found the first two.

| failure | cause | fix |
| --- | --- | --- |
| A new index node lacked 7 of 36 keys, in the first run. | The table dropped single released keys. Its holder then moved a new receiver's cursor past them. | A table also drops whole origins, once half of its keys and at least 1,000 are released. The rest is sent again, which costs a constant amount for each dropped key. |
| A new index node lacked keys, in one run of about 50. | Two holders kept an equal value under different origins. The receiver got each origin from the holder that had the key under the other. A restart makes this common, since each node loads the same values from its disk. | Of equal values, every holder keeps the one with the higher origin. |
| With three slow index nodes, a table went to further nodes of the subcluster: 164 kB at one of them in a test that sends 160 kB. | A stalled push made the sender look for another receiver, and each of those that stalled added one more. That feeds an overload. | A table uses another node only while no index node is reachable. The audit log, which needs the second copy, uses at most two. |
| A merge received twice its size. | Both holders asked for the cursor, and then both sent their first megabyte. | The receiver leases an origin to the first node that offers a backlog. It also declines ordinary relays of an origin that pushes to it directly. |
| An origin moved at most 1,000 changes in a round trip, so a receiver that took 2 s never caught up with 800 a second. | A push had one batch of each origin. | A push takes consecutive batches up to a megabyte. |

On real nodes, with every node polled during faults, an index node that came back from a restart or a partition told its whole domain for up to 2 s that 120 to 300
streaming cameras were offline. It counted as merged because it had compared itself with the nodes that it reached, which were none. A comparison now holds only
until a further index node is reachable. Callers also treat an absence as a failed call, and try that node last for 5 s.

With the two links between one index node and the others cut, the cameras that those three owned read as offline on the other side for as long as the cut lasted, and their
alerts would have been missing. Each index node had a working receiver, so none looked further. An index node now also sends to a node that reaches the index node that it misses.

A restarted node opened alerts that had been acknowledged, in a test with random faults and a console on every node. It had read its own copy before its links were open, or
compared itself only with an index node that was as empty. It now ignores older alerts for its first 10 s, and an index node must have compared itself with each one that it reaches.

Two more were found by reasoning, before they ran.

- A failed comparison first marked an index node as merging. A node that returned with a large backlog would then have stopped the alerts on all three. The mark now
  applies only until the first complete merge.
- The removal of a node asked any index node whether it had that node's events, which could be the node itself. Replacing three index nodes in a
  row could have lost the log. Another index node must now confirm it.

## Alerts across a failover

Index nodes differ by what is in flight. A subscriber that took each snapshot as the truth would report an alert as closed because its new index node
lacks it. It therefore closes an alert only when a node has its acknowledgement, and asks about each one that a snapshot lacks. It ignores a
reopening for a minute.

A node without an index node reads its own database, which has its alerts but not the acknowledgements of other nodes. It takes only the alerts from
10 s before its last contact on. Otherwise a peer's second copy would reopen every alert that the peer had ever raised.

The histories of replaced devices were read from the local log. They now come from an index node, and until that answers no replacement is ruled out, so a
timeline says `unknown` and not `never_captured`.

## Measurements

`go test ./test/api -run none -bench 'LogSearches/^60$' -benchtime 30x`: 60 node processes in three sites with no delay between them, 100,000 cameras,
120,000 audit events and 20,000 bookmarks. The reader is no index node. This is one run on a shared 32-core machine at a load average of about 70, so the times are
pessimistic. The all-to-all replication was not measured at this size.

| request, p50 / max in ms | all sites | one site hangs |
| --- | --- | --- |
| Audit log, newest page; the first request after the hang is its maximum | 8 / 34 | 8 / 236 |
| Audit log by camera name | 8 / 14 | 5 / 10 |
| Audit log, a text that does not occur | 250 / 374 | 173 / 256 |
| Incident log, newest page | 8 / 13 | 5 / 13 |
| Incident log, a rare text | 19 / 64 | 10 / 18 |
| Start of an alert stream | 4 / 7 | 2 / 3 |
| From the request for an alert to a stream in another site | 46 / 252 | 25 / 54 |

The text search misses 300 ms, because it reads every event of its period. Testing an entry before allocating its event, with a table for the letter case, then took a
million events from 1.7 s to 1.1 s (`-bench 'Search$/text'`). A parallel scan was not built: it would take the cores that video needs, and a state's log would still
pass the limit within days. That needs a word index.

On 60 hosts with 45,000 cameras, receiving the streams was 26% of an index node's CPU time: decoding 9%, the directory's rows 8%, the table 3%, and writing modem usage 3%.
The last came from reading each row before writing it, which is gone. Encoding a batch once for its three receivers took `-bench TableRound` from 659-704 to 553-622 µs. Two of the three
index nodes were in one subcluster, and one was a voter, so a divided cluster now moves the role off voters and into three subclusters.

### A console whose node hangs

In the scenario `region`, alerts reached the consoles in 1.76 s at p99. All of that was the client: 1.5 s of silence, and 200 ms before its retry.

| option | outcome |
| --- | --- |
| A heartbeat every 250 ms, with a timeout of 750 ms | Not built: it doubles the writes to every console, and each stall of a tablet's own link would end its stream. |
| At 700 ms of silence, ask other nodes, and move only if one answers first | Chosen. A stall of the client's link delays those answers too. |

With 60 alerts within the 1.5 s around a site's hang, on 15 nodes and 90 consoles, the slowest alert took 0.83, 0.86 and 1.18 s in three runs on the busy machine. An alert that is
raised just before the hang adds its own way to the 700 ms.
