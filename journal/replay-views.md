# One audit event for each replay

## Problem

The console reads a replay in requests of 20 s of footage, each of which takes milliseconds, and reads a gap again every 1.5 s. With one
event for each request, a search inside a running or paused replay found nothing, and a pause on a gap added a row for each retry.

## Options

| option | outcome |
| --- | --- |
| The console reports its views, and requests are not audited | Not built: a client could fetch footage and report none. |
| Join requests by account, address and camera | Not built: two windows of one user would split each other's views, and a script's single request would stay open until a timeout. |
| A player ID as a query parameter | Not built: older nodes refuse unknown parameters, so a console that fails over during an upgrade could not replay. |
| A player ID in the `Accept` header | Chosen. Older nodes ignore it, and it needs no change of the CORS policy. |

The node computes a view's footage from the requests, so the log covers all that was fetched. A paused console asks for 1 ms of the event
track every 10 s, which also starts a view on a new node after a failover. The growth of a view's footage travels in heartbeat records,
which older nodes store and relay without listing them. They do not index them, so a node that received a view before its own upgrade shows
only the footage of the view's first request.
