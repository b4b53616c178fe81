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

## Measurement

`go test ./test/api -run none -bench AlertDelivery -benchtime 300x`: three nodes and 600 streams over HTTPS, on a shared 8-core machine with
no video. From the start of the request until the last stream has the alert: median 27 ms, p99 43 ms. This leaves out the browser's
rendering and the camera's link.
