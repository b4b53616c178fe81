# A voter with an old or empty disk

## Problem

Raft assumes that a member never forgets. A rolled-back voter and a lagging one are a majority that lacks
acknowledged keys. With a leader present, raft panics instead (`tocommit is out of range`). etcd's `bootstrap.go`
resumes whatever log it finds.

## Options

| option | result |
| --- | --- |
| Replace every restarted member while there is a leader. | Kept. Kept, old and empty disks take one path, so every restart exercises it. From process start to voting took 166 ms at the median and 350 ms at most (`BenchmarkLeaderFailure`, 60 restarts). |
| With no leader, ask witnesses: each member raises a generation on its disk every second, and the others store it. A majority resumes after 2 s. | Released in 8e56d09, and wrong. A voter that stopped before the disk was copied has witnessed nothing newer. The scenario `power-failure` recorded 11,474 frames from revoked keys. We had rejected comparing logs because a short log may be lagging or rolled back; the answer is that it need not be told apart. |
| Wait for all voters, then resume all. | Unsafe: the two incomplete logs can win the election. |
| Resume the newest log alone, with `ForceNewCluster`. | Rejected from etcd's source: it drops the entries after the stored commit index, which is not synced. |
| Wait for two answers from every majority, and resume only the members that an election needs, newest log first. | Chosen. |

## Decision

`voters.PlanRestart` is the rule. A stopped member's log is read from its files. So is that of a running member with no
leader, since etcd does not expose raft's state. An empty node has no certificate, so its join request is its answer.

The model in package `voters` runs `Plan` and `DecideMemberAction` over the real raft library, with delayed and lost
messages, outdated statuses, pauses, partitions, drains and an unsynced commit index. Each condition was then removed,
for 3,000 seeds of the test of all orders (3 and 5 voters) and of the random test with one old or empty disk:

| removed condition | counterexample | failed runs of 9,000 |
| --- | --- | --- |
| Two answers from every majority | The only intact holder of a commit is silent. | 225 |
| No more members than an election needs (and the next row) | The two incomplete logs of three elect one of themselves. | 409 |
| No majority of incomplete logs in their own configurations | Three voters grew to four. Three resume, and two of them still count votes among three. | 3 |
| A node that discards its member keeps reporting the leader's commit position | A removed member's node looks like an empty disk, so one old disk becomes two faults. | 1 |
| Uncommitted configurations count | The change was committed, and only a silent node knows. | 0; `TestDecideMemberAction` has it |
| Resume above the highest term | A paused leader sends a commit index that the rolled-back log lacks. | 0; kept by reasoning |

The third and fourth are not in the rule as first designed.

Removing an absent voter first made three nodes weaker: with two voters left, one empty disk ended all elections, and the
cluster needed a restore although every node was back. Each of two voters has every commit. So once all nodes answer, the others
discard their members and the intact voter commits the removal of its peers to its own log. An empty member under the lost ID was
rejected: it would vote before it had caught up, and its node cannot join without a quorum. Of 2,000 random model runs with one
old or empty disk, 131 needed an operator before this step, and 29 with it.

A process builds no component until one linearizable read has brought its mirror up to date. Gating each of the API, the
RTSP output, ingest and deletion was the alternative; it would have left the next listener open by default.

A mirror that is ahead of etcd takes several old disks. Following etcd would undo revocations, and writing the mirror into
etcd would be a second restore protocol. The node freezes its mirror, pauses deletion on all nodes and asks for a restore.

A forced election first reads the logs of a majority, and the newest campaigns. The lowest node ID did so before, and with
a lagging log it deposed the leader and lost.

A restore founds a new etcd cluster. Its lineage, the minute of the restore, is the high part of every
revision, so revisions keep rising, and nodes of the old cluster recognize the newer state and [may follow it](restore.md#which-nodes-follow).

Every node holds the authority's key and issues its own certificates. It already holds the keys for cameras
and sign-in, so a signing service would have protected little, and renewal would have needed a quorum.

## Limits

- After one of two voters has lost its member, commits are on one disk until the first learner is promoted.
- An old or empty disk in the middle of a membership change can need `fieldcam cluster restore`.
- An image of the first node from before the second voter, data directories included, cannot be told from a new cluster.
  Started alone, it serves its own state until another voter's log shows a later configuration.
- 1 of 20,000 random runs with intact disks waited for an operator: a leader had committed its own removal and held one
  further entry, which [may be committed](bugs/N1-commit-after-membership-change.md).

## What went wrong

- Adding two learners together made both fail to start: etcd compares the member list that it is given with
  the one it fetches. They now join one at a time.
- A disk copied in the first node's first second knew no other voter, resumed alone and hit the raft panic.
  Such a node waits 2 s for a probe. If it starts first it still elects itself. The others then deleted their members on
  its word; later they read its revision and believed themselves ahead of etcd. They now ignore it, and it stops.
- That fix was incomplete, and the model starts with all voters, so it could not show that. On a busy machine the stopped fork
  resumed, answered a read, and its node asked for a restore although no commit was lost. Tests then confirmed four faults:

  | fault | now |
  | --- | --- |
  | One round without the peers' logs let the fork resume. | A log with one voter waits for every voter in the node table. Discarding the fork was rejected: an outdated status makes the survivor of two voters look like one. |
  | A caller inspected only its own member to recognize a fork's answer. The fork also executed writes, each of which brought its revision closer to a credible one. | The answer says that it comes from a sole voter, which executes no transaction whose base it has not reached. |
  | A fork was recognized only while the others listed its member, which any restart of its node replaces. | Any log of the same lineage with several voters shows it. |
  | A running voter with no leader took the fork for one, stopped reading its own log, and deleted its member. | It keeps reporting its log. |
- A stopping node ended its member before its port, looked restarted, and lost its vote just before it became
  absent. The port closes first now.
- A learner holds no elections, so it reported a dead leader for ever. Only voters report a leader now.
- The model's first version stalled in 60 of 3,000 runs with intact disks. Most were an older fault: a learner that was
  removed before it started offered its name again, and etcd refuses the ID derived from it for ever. IDs are random now.
  The others were removed members that still counted as candidates or voters in the plan.

## Checks

`go test ./internal/cluster/voters -seeds N` runs the model; 1,800 seeds cover every order of returns for five voters.
`go test ./internal/cluster -run RandomFaults -faults 150 -fault-seed N` pauses real voters, restarts them on kept,
old and empty disks, and restarts all of them, while two clients increment a counter.

| check | result |
| --- | --- |
| Model: all orders, 3,600 seeds each for 3 and 5 voters | No lost commit and no operator. |
| Model: random faults with one old or empty disk, 20,000 seeds | No lost commit. |
| Real etcd: 100 random faults, seed 4 | The counter ended at 2,739, with 2,739 confirmed. |
| `power-failure`, 40 seeds | No violation. `patrol` was on time for 70.9% of its frames with the scenario's own seed. |
