# Where a webhook's pending events live

## Problem

A dispatch system must get each alert at least once, also when the node that was sending it dies with its site. Alerts work without a quorum, so their
messages must too. A carrier's outage makes thousands of events in a second, and none of them may delay an alert. No work may grow with nodes times cameras.

## Options

Only the last one was built. The others failed on paper.

| option | outcome |
| --- | --- |
| A queue in etcd | It needs a quorum, and every node mirrors every row: 20,000 offline cameras times 60 nodes. |
| All events in the audit log, and a cursor for each webhook | The log is never shortened, so each tunnel would stay in the evidence for good. The log has no total order, so a cursor is a vector over its origins, and one refused message stops all behind it. |
| No queue: compare the present state with the state last sent | An alarm that comes and goes while the receiver is down is never reported. |
| A replicated row for each event, with the set of webhooks that still need it | Two senders overwrite each other's removals, and a late copy of the row undoes a delivery. |
| Immutable events and receipts in a table of the index nodes | Chosen. Copies merge as a union, and an event is pending while it has no receipt. |

An event's ID is a hash of its cause. Each index node derives the events of alerts from its own audit log, so an alert needs no extra hop and has the same
`webhook-id` everywhere. The latest event of a camera or alarm is its reported state. A node that takes over compares that with what it sees, so a change that a
dying node never published is found again.

## Who sends

One elected sender would stop a webhook for as long as that node alone cannot reach the receiver, as behind a firewall rule for one site. Instead each
index node publishes the result of its own latest attempt, and leaves an event to the nodes before it for a delay. That needs no election and no quorum.
A wrong view costs a duplicate, which the format lets receivers skip.

A webhook's events and groups cannot change. Otherwise two nodes with different revisions of the registry would disagree on what is pending.

## Refused messages and the shared backoff

A failing lane repeats one event every 30 s, so that a receiver that is down gets few requests. At first all events took turns for that. A test by hand answered 400 to
20 alerts, and 35 s later 500 for 4 s to another: it got no repetition for 102 s, because it stood behind the 20.

| option | outcome |
| --- | --- |
| No shared backoff for alerts | A receiver that is down gets a request for each pending alert every 30 s from each node. The existing bound forbids that. |
| The fewest failures first | The shared backoff keeps the counts of the 20 at one or two, so the new alert is level with them after one attempt. |
| The newest first | The others starve behind a new message that is refused. |
| Three groups, each with its own backoff | Chosen. The first five attempts of an urgent event share none. Later ones share one, and refused events another. |

In the model the alert now arrives within 4 s of the end of that outage, also if the 20 got status 500, and within 30 s of the end of one of 10 minutes. Messages that always get a 5xx
cannot be told from an outage, so they still take turns with an alert that has failed five times.

The first version let a node repeat an old event while it left a new one to a peer. Its success made it the first node, so it sent the new one too: 3 duplicates in 200 runs
of the model, against none in 400 before. An untried event now holds back the later groups, and 600 runs had none.

## A deleted webhook

A node that was paused during a deletion woke with a repetition due, and sent it before its copy of the registry had caught up (3 of 3). An event older than a second is now sent
only after a linearizable read, which all requests of that second share. The read gives up after 2 s, since alerts must go out without a quorum. A new event skips it, so the latency
of an alert does not depend on an election. Detecting the pause by the clock instead would have missed a short partition.

## Secrets

The registry has only a salt. The signing key is derived from it and the cluster's secret, so the copies of the control state on the data disks hold no key.

## Measurement

Nine nodes in three sites as processes on one shared 32-core machine, with 2,000 cameras of 20 kbit/s, and 20 alerts and 20 acknowledgements a second. The time runs
from the start of the request that raises an alert, with its TLS handshake, until the receiver has verified the message. Other work kept the machine at a load of 50 to 90.
The first run competed with it, and the second had a higher priority.

| phase | first run, maximum | second run, median | p99 | maximum |
| --- | --- | --- | --- | --- |
| No fault | 297 ms | 24 ms | 39 ms | 54 ms |
| The sender's site is paused | 541 ms | 25 ms | 274 ms | 302 ms |
| It resumes | 339 ms | 26 ms | 36 ms | 105 ms |
| Another site is killed | 246 ms | 26 ms | 39 ms | 52 ms |
| It restarts with empty disks | 433 ms | 27 ms | 47 ms | 67 ms |
| The third site is isolated | 308 ms | 25 ms | 276 ms | 279 ms |
| The partition heals | 1,012 ms | 24 ms | 47 ms | 105 ms |
| All 2,000 cameras stop | 197 ms | 23 ms | 33 ms | 38 ms |

In each run all 2,980 alerts arrived. Of about 10,000 messages, 8 were duplicates in the first and 30 in the second, most of them from the resumed node. No fault of a site
caused an event of a camera. The 2,000 `camera.offline` messages arrived 23.2 to 24.5 s after the cameras stopped, of which 20 s is the deliberate delay.

The outbox's benchmark (`go test ./internal/webhook -run none -bench .`) takes 5.5 µs for each event with 1,000 pending, and 6.0 µs with 50,000.

An isolated site's index node reports its own `quorum_lost`. Suppressing the minority's alarms was not built: when the other side is dead,
they are the ones that matter most.
