# Camera statuses on the index nodes, and consoles that follow changes

## Problem

Every node fetched all statuses from every peer each second while anyone asked, and all that a peer knew after each reconnection.
Each scrape of `/metrics` asked, and then described every camera. On 60 hosts with 10,000 cameras that summary was 26% of a node's
profile, and the peers' status calls were still 13% when no camera was left. Each console polled the whole list, at one millisecond
per camera, so a map of 40,000 cameras was 40 s old.

## Decision

| stage | what it does | period |
| --- | --- | --- |
| Owner | Splits each status into contact, position, agent report and details, and publishes the parts that changed. | 250 ms |
| `index.Table` | Carries them to the three index nodes, merges a new one, and relays over a cut link. | at once |
| Index node | Keeps one row for each registered camera, with totals by group and a grid of positions. | with each batch |
| Console's node | Makes one call for all its consoles, which names what they show. | 250 ms |
| Console | Gets the differences over one WebSocket. | 250 ms |

A camera counts as connected only while the process that said so has a heartbeat of the last 3 s in the same table. One key for
each node therefore replaces a timeout for each camera. The heartbeat also carries the node's report of its subcluster, from which
any node gives the status and the alarms of the whole cluster without a call.

## Options

**One key for each camera, or for each part.** The first draft had one entry for each camera, with its own relay between index
nodes and a version for each part. It was never committed. It had a flaw that any single key has: once a new owner's entry
supersedes the old one, a new index node never gets the position or the version that only the old owner knew. With a key for each
part, "latest wins" is right, and the general mechanism needs no addition. The cost is 121,000 entries a second for 50,000 cameras
where there would be 50,000. Only `last_video` can still be missing on a new index node, if the latest session had no video.

**Polling with a cursor, a stream of lines, or a WebSocket.** These were compared on paper only. Polling needs the console's state
on one node, and a proxy that sends each request to another node would make every poll a full answer. A stream of lines must be
opened again for each scroll and pan, and behind HTTP/1.1 three tabs with two streams each use all six connections of a browser.

**State on the index node.** The call is stateless: it has a cursor, the camera IDs, and for each area a digest of its set of units.
The index node lists the IDs only if the digest differs. It needs no log of departures and no cleanup, and a failover is one full answer.

**A whole state on one map.** 50,000 units are 3 MB a second for each console. Above 2,000 units an area is sent as cells: 28 kB
every 1.4 s for the whole state. The browser widens its area to steps of a power of two, so that similar views share them.

## Measurements

`go test ./internal/directory -run '^$' -bench State`, on 32 idle cores, three runs. 100,000 cameras are registered, 20,000 stream and
30,000 more are connected.

| work on an index node | ms |
| --- | --- |
| One second of changes (9.1 MB), decoded, stored and classified | 236-273 |
| A node's call for 50 consoles, from the start | 0.8-1.1 |
| Cells of the whole state | 4.0-7.8 |
| A page by words; by state; by distance | 7.8-10.4; 1.9-2.3; 2.4-3.6 |
| Saving all statuses, every 15 s | 170-189 |

In the scenario `region` (27 nodes, 4,000 cameras, 600 consoles, one site hangs), positions at the consoles were 1.55 s old at p99.
One second of that is the interval between a camera's fixes.

What each later change gained by itself, on a busy machine:

| change | before | after |
| --- | --- | --- |
| Classify in the batch that brings the parts, with the ownership record kept in the row. The first version marked cameras for the next tick, and spent 40% of its time there, mostly in lookups. | 0.44-0.46 s for each second of changes | 0.28 s |
| Filter the camera list on the rows, and describe only the page. | 138-155 ms to describe all cameras | 9-21 ms for a whole request |
| A position search counts the incomplete cameras, and names the nearest. 91,000 that never connected and 8,000 on demand were listed at each step of a replay. | 8.7 MB | 10 names for each reason |

On 12 hosts with 10,000 cameras, decoding CBOR was 139 millicores of each index node. A fixed layout for the frequent parts, and modems
that stay encoded until a request needs them, took decoding from about 125 to about 75 ms for each second of changes. The rest is in
equal shares the table's map, and classification. A contact that rode along with its position would save 50,000 of the 121,000 entries.
It was not built, because the whole is a quarter of a core on three nodes.

## Wrong answers that a second tester found

On 15 nodes with 300 streaming cameras, with every node polled under faults:

| fault | wrong answer | cause and fix |
| --- | --- | --- |
| A paused site resumes. | 87 cameras that streamed elsewhere were `offline` on all consoles for 0.7 s. | The former owner took the packets in its socket for new ones, so its contact had the later time. Parts are now ordered by epoch first. |
| An index node restarts. | 120 were `offline`, unmarked. | It answered before its merge, and counted a heartbeat only at its next tick. |
| An index node is isolated. | All were `offline`. | With no quorum and no other index node, it cannot tell. They are `unknown`, and the answer is `partial`. A cluster of three keeps `offline`. |
| A node loses the index nodes. | Units jumped back by up to 84 s. | It still had positions from when it was their owner. The later position stays. |

A node that resumes from a pause can still say `unknown` for about 0.2 s. If all three index nodes and a camera's owner are killed
within 15 s of its last contact, that contact is lost.

## Findings on the way

- A list of 40 connected cameras was sent again every 700 ms, since `last_contact` changes each second. A row now goes only when
  something that it shows has changed, and otherwise every 10 s.
- The Cluster page said "Quorum is available" under a banner that said the opposite, for two reasons. etcd notices the loss seconds after
  the failure detector, and the page and the banner polled separately. The status now uses the test that marks every response, and the
  page gives the banner its alarms.
- Addresses were in the order of node IDs, which is often by site. A client would have waited for each node of a lost site in turn.
  Every console also opened a connection to every node each minute, which grows with consoles times nodes.
- A search that is typed and confirmed faster than its answer arrives must not take the first camera of the previous answer, and the keys
  after Enter must not end up in the search field. The console holds both until the page has arrived.
- `CameraMap` indexed an array for IDs up to 65,535. Raising that bound would not have helped: after a power failure the registry skips
  to IDs above 60 million. It is now a hash table with linear probing: 4-5 ns a lookup for 500 cameras and 6-10 ns for 50,000, at any ID.
