# Where alerts are stored

## Problem

An alert must reach 600 consoles within a second, survive a node, work without a quorum, stay until acknowledged, and be in the audit log.

## Options

| option | outcome |
| --- | --- |
| etcd | Not built: it needs a quorum. |
| The live socket | Not built: it carries only subscribed cameras, and the administration pages have none. |
| A replicated table of its own | Not built: it would repeat the audit log's replication, relay and recovery. |
| Indexes on the audit log | Chosen. Raising and acknowledging are events, and the indexes are the same for any order and repetition. |

Owner and replica both record an agent's alert, under its frame's sequence, so either may crash. A node whose log is being refilled could
have an old alert without its acknowledgement, so a stream starts only once the node has caught up.

## One alert per press

A sequence identifies a frame, not a press. One press on a vehicle with two cameras opened two alerts, and a restored spool uploaded both
again under a new incarnation.

| option | outcome |
| --- | --- |
| Send the alert on one camera | Not built: that camera's key may be revoked or its owner down, and the other exports would lack the alert. |
| Merge by run, text and time | Not built: the estimated time differs between uploads, and a tolerance would merge two presses. |
| A random ID in place of the sequence | Not built: an old owner and a new replica would record two alerts during an upgrade. |
| A random press ID beside the sequence | Chosen. A node that drops the field shows an alert twice, and never loses one. |

An alert of an agent without press IDs still appears again after a restore: its frame has nothing that tells it from a second press.

A limit of 16 open alerts for each camera was a mistake. It selected them by number, which is a hash, so a new alert displaced one that the
stream then reported as closed.

## Idempotency keys

Without a quorum, no node can know that a key is unused. A marker's number therefore has 48 bits from the key and 16 from the content. A
node that has the key refuses other content, and one that lacks it stores a second marker. With the key alone, the earlier text replaced a
confirmed later one.

## The banner

Rows in arrival order kept a new alert from moving the others, but put it below the visible part of the list, and a closed row still moved
its successor under the pointer. Rows are now newest first. Those down to the pointer are fixed, and a row that moves is disabled for a
second, which also covers touch screens.

## Measurement

`go test ./test/api -run none -bench AlertDelivery -benchtime 300x`: three nodes and 600 streams over HTTPS, on a shared 8-core machine with
no video. From the start of the request until the last stream has the alert: median 27 ms, p99 43 ms. This leaves out the browser's
rendering and the camera's link.

Each stream compares all open alerts at each change. With 10,000 open on one camera, as from a stuck button that nobody acknowledges, another
camera's alert reached the last of 600 streams in 490 to 701 ms (8 alerts, a shared 32-core machine). A difference computed once for all
streams was not built.
