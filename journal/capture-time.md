# Dating a run, and proving its gaps

## Problem

An offline run took its first GPS fix and ignored later steps of the wall clock, so one bad date filed it 19 years early.
The first session waited for a short round trip, for minutes on a slow link. Losses were counters in memory.

## Decisions

| question | chosen | rejected, by reasoning and not built |
| --- | --- | --- |
| Which GPS fix | Boyer-Moore vote, capped at 10 | The last fix: as fragile as the first. An uncapped vote: leap seconds can arrive 12 minutes late. |
| A late Welcome | Ask again only if it took over twice the previous exchange | Always accepting it: a short outage would misdate the backlog by seconds. |
| Where losses live | The state file, then an event frame | The status alone: it is not stored on two nodes. |
| Default spool limit | Measure the free space at each fsync | Dividing by the number of agents: they do not know of each other. |

## Wrong guesses

We expected video after 2.5 round trips on a slow link. In virtual time it takes 3.5, at round trips of 2.5, 5.5 and 7 s: the
sender takes the path to be down until its first ack.

Idle periods were first reported between runs dated by GPS too. The evidence model failed in 1 of 20 seeds: a GPS time that
was 5 h early made an idle period cover another run. Now both ends must be measured against cluster time, and 30 seeds pass.
The earlier run must also have been closed: a card that turns read-only leaves the same spool as a power loss.
