# Packages that show the design

## Problem

`recording` was one package of 8,500 lines with one service, in which queries, repair, retention and the archive's driver could reach each other's fields. What a
gap on a timeline means, the most important rule for evidence, could be tested only through that service. `api` had 7,700 lines, and held the alarms, the audit outbox and the
rules for deleting a camera, so a component without an HTTP request could not use them.

## `recording`

Each package imports only those above it. The compiler enforces that, and a `depguard` rule keeps I/O out of the first.

| package | lines after the move | job |
| --- | --- | --- |
| `recording/footage` | 740 | Vocabulary, and `Evidence.BuildTimeline`, the pure function from evidence to the state of each span |
| `recording/peercall` | 440 | Requests to nodes and subclusters |
| `recording/retention` | 1,420 | Periods, holds and deletion |
| `archive/driver` | 1,080 | The archive's tasks and queries |
| `recording/repair` | 3,080 | Two copies of each frame |
| `recording` | 2,380 | Queries, and the assembly of the rest |

The total grew by about 7%, from declarations and configuration at the new borders. The driver is a package under `archive` and not `archive` itself, because it needs
retention and the mesh, which the format of the bucket must not.

The table test of `BuildTimeline` has 28 rows. Removing or inverting each of 21 conditions of the function, one at a time, failed at least one row.

Repair described a node by independent flags that several functions set. It now has one `nodePhase` with two pure transitions and a table test. One behavior changed,
toward caution: a node that was evacuated, and then reports a new disk fault, is no longer treated as released.

## `api`

| moved to | what |
| --- | --- |
| `health` | The state of the cluster and its alarms. Webhooks need them without a request. |
| `incident` | Alerts and bookmarks from the audit log, also for webhooks |
| `audit/outbox`, `audit/positionaudit` | Atomic audit of changes, and the audit of position searches |
| `fleet/removal` | When a camera may be deleted |
| `upload`, `directory`, `recording` | The fetch queue, the progress of requests, and withheld video |

## Code for old programs

A first count by reading expected about 170 lines that served only programs older than the current release. About 35 were left, because the rest had gone with the
support for mixed nodes: the Go viewer's offer of `fieldcam.live.v1`, the agent's handling of nodes without large datagrams, and a guess at the capture state of agents that nodes refuse.
The server still speaks `fieldcam.live.v1`, which the current release documents for other clients.
