# Control state: writing through the loss of the etcd leader

## Problem

A camera's takeover needs one compare-and-swap, and the failed owner may also have been the etcd leader. A
peer is suspected after 300 ms and pictures should be back by 800 ms, so writes must resume within about
450 ms. An early prototype measured a median stall of 1,290 ms with etcd's defaults.

## What etcd does (v3.7.4 sources)

- `v3_server.go`: a proposal that was forwarded to a dead leader is not resent. The caller waits for
  `ReqTimeout`, 5 s plus two election timeouts, and cannot know whether it was applied.
- `v3rpc/interceptor.go`: a watch that requires a leader is closed only after several election timeouts
  without one. A paused server closes nothing.
- `embed/etcd.go` opens its own client and peer listeners.

## Decision

`etcdserver.NewServer` runs behind our own TLS listener, so etcd's peer protocol, the store's calls and
joining share one port. Nodes do not use etcd's gRPC client.

1. Each transaction has a random ID and writes a marker key under the condition that the marker is absent. A
   duplicate finds the marker and derives the same result from the revision before it. Compaction deletes old
   markers and leaves a horizon that refuses their transactions.
2. That makes retries safe. A member resubmits as soon as a leader is elected, and a client adds another
   voter every 60 ms.
3. Each node long-polls two voters for changes and drops what it already has.

## Measurements

`go test ./internal/cluster -run '^$' -bench 'LeaderFailure' -benchtime 60x` and `-bench Idle -benchtime 15x`,
on a shared 8-core VM. The stall runs from the signal until a non-voter's commit has reached its watchers.

| variant | SIGKILL, p50 / max ms | SIGSTOP, p50 / max ms | idle cores per voter |
| --- | --- | --- | --- |
| tick 100 ms x 10, etcd's default (15 faults) | 1,049 / 1,545 | 1,389 / 1,642 | 0.030 |
| tick 30 ms x 10 | 355 / 569 | 378 / 556 | not measured |
| tick 20 ms x 10 | 234 / 362 | 254 / 335 | 0.067 |
| tick 30 ms x 7 | 240 / 385 | 259 / 376 | 0.052 |
| **tick 45 ms x 5** | 243 / 375 | 240 / 401 | 0.040 |
| 30 x 7, no resubmission after an election (5 faults) | 5,480 / 5,489 | 5,537 / 5,539 | |
| 30 x 7, following one voter | 240 / 406 | 1,486 / 1,547 | |

The stall follows the election timeout and the idle cost follows the tick, so the longest tick that fits won.
A profile of idle voters shows scheduler wake-ups and socket calls, with no single large term.
At a load average of about 30, 30 faults of each kind gave 269 / 779 ms (SIGKILL) and 286 / 411 ms (SIGSTOP),
with a p90 of 345 and 348 ms. The 779 ms is about two election timeouts, as after a split vote; it was not traced.

## What went wrong

- `Get` first sent an empty transaction to obtain a read index. `txn.IsTxnSerializable` is true for an empty
  one, so a voter answered from its own state. 600 random faults missed this, because the counter's
  compare-and-swap rejects a stale read. A restart test then read an acknowledged key as absent.
  `TestVoterWithoutAQuorumAnswersNoRead` fails without the fix. The table measures commits, which were not
  affected.
- The calls first used HTTP/1, where cancelling the slower copy of a request closes its connection. With
  three race-enabled test runs on two busy cores, calls failed with TLS handshake timeouts. They use HTTP/2
  now; its gain under that load was not measured by itself.

## Once takeovers needed no commit

A [takeover by promise](../docs/takeover.md) took etcd out of the deadline, so three mechanisms lost their purpose.

| deleted | what replaces it |
| --- | --- |
| The forced election when the mesh suspects the leader or finds it degraded | etcd's own timeout. A leader that stays slow hands over by the rule for [stalling voters](stalling-voters.md). |
| The election timeout of 540 ms for members with a domain, which relied on the forced election | 225 ms for all. With two domains there is no standby, and a takeover still waits for an election. |
| A copy of each request to another voter every 60 ms | One voter at a time, the reachable ones first, with a timeout of 750 ms that doubles. Hedging sent each slow commit to all six voters, and each copy was a log entry. |

After the deletion, revocations took at most 353 ms in `fencing` and 15 ms in `power-failure`, in one run each.

Two things stay:

- **Our own calls in place of etcd's client.** That client waits over 5 s for a proposal that went to a dead leader, and cannot tell whether it was applied. A revocation has 1.5 s. It
  would also need a gRPC listener, and knows nothing of the lineages that separate a restored cluster from the old one.
- **Following two voters.** A commit returns once the node's own mirror has it. With one voter that is paused, the table above shows 1.5 s for that.
