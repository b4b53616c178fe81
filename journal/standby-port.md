# The agent's port to the successor

## Problem

Once a takeover needed no commit, the agent was the slow part. After its owner hung, a watched camera on links with a round trip of 90 ms waited for these, in ms from the fault:

| ms | step |
| --- | --- |
| 155 | No ack has come for 110 ms. All paths stall, and probe from six ports each. |
| 245 | A Reset brings the replica's token. |
| 290 | The Hello arrives, and is the agent's word that the takeover waits for. |
| 355 | The Welcome arrives. |

The replica had found the owner late at about 130 ms. [failover.md](failover.md) had rejected a standby port, because the Hello then arrived no later than the commit.

## Design

The token depends only on the replica's process and on its count of the camera's sessions, so the agent can have it in advance. A standby query finds a port that lands on the
replica, by the search that already finds the owner, and the answer has the token. Only watched cameras do this, so an idle one sends no more than before.

The Hello is not a commitment. The session and the port search go on beside it, and the replica takes over only if it and the third member miss the owner too. It can therefore
leave long before the agent would dare to stall its paths.

## What each change gains

`go test ./internal/sim/deterministic -run '^$' -bench 'BenchmarkTakeover/(good|sites|far-sites)' -benchtime 14x`, in virtual time, with about 370 cameras whose owner hangs (320 in the first row).
Figures are their peak picture age, p50 / p90 in ms. `good` has three nodes behind a load balancer. The others have weaker links, and sites 20 and 60 ms apart. Each row adds to the one above it.

| change | good | sites | far-sites |
| --- | --- | --- | --- |
| none | 496 / 612 | 538 / 729 | 636 / 831 |
| a Hello from the standby ports when all paths stall | 429 / 552 | 477 / 676 | 551 / 744 |
| a Welcome moves all paths that worked | | 474 / 676 | 551 / 741 |
| the Hello leaves when an ack is 40 ms overdue | | 442 / 650 | 522 / 706 |
| instead, 10 ms overdue | | 429 / 609 | 511 / 694 |
| that, on one path and at most every 700 ms (chosen) | 361 / 466 | 432 / 614 | 510 / 710 |
| cameras that lose no member | 272 / 332 | 304 / 410 | 353 / 475 |

The third row gains nothing by itself, since the other paths' Resets had moved them. It is there for the last row, whose Welcome comes on one path before any Reset.
With the takeover through etcd, the second row gained 30 ms on `good` and nothing with sites.

## Cost

One lost ack is overdue, so a Hello of 512 bytes leaves up to 1.4 times a second. The same Hello serves for 4 s, which bounds the public-key operations on both sides. Each path holds one more port,
and behind a load balancer opens about one for each node to find it.

We expected the early word to cause takeovers on hosts that stall. `noisy-hosts` at a fifth of its size had 172 epoch changes with it and 168 without, in one run each, side by side.

An independent emulator ran 16 link models with ten seeds against commit 4d931238. The only pair of runs on an undisturbed host gave a mean on-time share of 90.0% before and 90.6% after.
With congested downlinks, three comparisons were 0.5 to 2 points lower. Stalls are frequent there, and each sent a Hello on every path. With those limited to one in 700 ms too, 24 new seeds gave 97.5% for both
commits, on a busy machine. At a round trip of 2.5 s the comparisons ranged from 7 points lower to 7 higher, and were as low without the standby port.

## What went wrong

- The replica first kept a Hello that had its own token, and did not relay it. An agent that had got this token during a false suspicion then repeated its Hello for ever, while the owner waited. One of 200 seeds
  of the simulation found it. The owner now gets a copy, and answers with its own token.
- Other port numbers made a seed of the route search's test fail. So did 3 of 200 other seeds before the change: a selection's hold outlasted its search. A new search now ends it.
- After a hand-over, paths waited 500 ms for the answer to a query on a port that was known to reach the former owner. If that node then exited, the picture froze for 600-800 ms. The first query now goes to the owner's address.

## Not built

Data before the Welcome, or a session that continues on the successor, would let frames leave at the stall, 155 ms after the fault. The Welcome now arrives at about 230 ms, so that would gain about 75 ms by calculation.
It needs the session's secret on three nodes, and a false alarm would then fill the modems' queues with data for the wrong node just as the links recover.

A cut-off owner goes on acknowledging until it finds its peers late, so no ack is overdue. With sites 60 ms apart, its cameras had their next session after 374 ms (p50), against 177 ms after a kill.
