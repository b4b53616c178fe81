# Where upload policies and footage requests live

## Problem

A request for footage must outlast a failover of the camera's owner, a restart of any node and a camera that is offline for days. A replay
must make one by itself, but a dispatcher who scrubs through a day must not fetch the day. A hold can cover the whole fleet.

## Options

None of these was measured against another. They were decided by their counts of commits.

| option | why not |
| --- | --- |
| Soft state on the owner, renewed by the client | The request ends with the client's page, and an offline camera has no owner with a session. |
| A stream on the index nodes | It needs no quorum, but a camera's limits need a compare-and-swap, and video must not depend on an index node. |
| One control row for each request | The limit for each camera then needs a second row to serialize on. |
| One control row for each camera (chosen) | One compare-and-swap enforces the camera's limits. The owner reads its mirror, so a failover needs no hand-over. |

A hold makes no request rows. One of 100,000 cameras would write as many, and a second commit for each on completion. The owner adds the camera's held periods
to its directive instead, and the agent ignores periods of which it has nothing. Holds therefore have no progress of their own.

## Replays

The console reads 5 s, then 20 s at a time, and reads a gap again every 1.5 s from its moving position. Turning each read into a request would have
committed every 1.5 s for each tile, and would have kept the link idle between reads. A player's request therefore covers a minute, is renewed after 30 s, and replaces
the same account's previous one. Five minutes of playback make 10 commits (`TestPlayerRenewsItsRequestBeforeItsEnd`), and 100 seeks leave one request.

The trigger is a gap in the replay itself. Asking the index nodes for the camera's backlog first was the earlier plan, and would have added a call to every replay,
although almost all are complete. A continuous camera's last 10 s are always on their way, so those gaps request nothing.

## Completion

The first plan was to derive completion from the timeline. That is wrong: an agent merges its pending ranges when there are too many, so a pause in capture between two of them reads
`not_uploaded` until the whole backlog has gone. The agent reports each request's state instead, and the owner commits it.

An export does not wait on the server, since proxies and the client end a response that sends no header for a minute. The command and the console wait, and then export.

## What testing found

- A viewer could fill an offline camera's eight slots with requests of a second each, which then excluded supervisors, exports and alerts. Viewers now get four.
- Of 30 concurrent writes of one group's settings, 27 failed with a bare conflict. The write is unconditional, but the guard against late changes adds a conditional one. It now repeats.
- A viewer's total of 60 minutes spans rows, and is read from the mirror. Concurrent requests to different cameras can exceed it. Ten parallel tries did not.
