# A voter with an old or empty disk

## Problem

Raft assumes that a member never forgets. A rolled-back voter and a lagging one are a majority that lacks
acknowledged keys; an early prototype lost keys that way. With a leader present, raft panics instead
(`tocommit is out of range`). etcd's `bootstrap.go` resumes whatever log it finds.

## Options

| option | result |
| --- | --- |
| Compare the log with the peers' logs before starting. | Rejected by reasoning: a log that is behind may be lagging or rolled back, and a forgotten vote does not show at all. |
| After an outage, wait for all voters. | Safe, but a power failure that kills one server would need an operator. |
| Replace every restarted member; resume only with no leader, after asking witnesses. | Chosen. |

## Decision

While the others have a quorum, a restarted node never starts its old member. It offers a new member name;
the leader removes the old one, adds a learner and promotes it. Kept, old and empty disks take the same path,
so every restart exercises it. From process start to voting again took 166 ms at the median and 350 ms at
most (`BenchmarkLeaderFailure`, 60 restarts, a nearly empty store).

With no leader, some member has to resume. A running member raises a generation on its disk every second, and
the other nodes store the highest that they have heard. A node whose disk is behind any witness deletes its
member. The rest resume when all voters have answered, or a majority after 2 s.

Limits:

- For the length of a replacement there are two voters. Losing one of them for good in that time needs
  `fieldcam cluster restore`.
- A rollback goes unnoticed only if there is no leader and no answering node has stored a later generation
  than the disk has. To lose a key, every other voter that has the key must be down as well.

A restore founds a new etcd cluster. Its lineage, the minute of the restore, is the high part of every
revision, so revisions keep rising, and nodes of the old cluster recognize the newer state and follow it.

Every node holds the authority's key and issues its own certificates. It already holds the keys for cameras
and sign-in, so a signing service would have protected little, and renewal would have needed a quorum.

## What went wrong

- Adding two learners together made both fail to start: etcd compares the member list that it is given with
  the one it fetches. They now join one at a time.
- A disk copied in the founder's first second knew no other voter, resumed alone and hit the raft panic.
  Such a node now waits 2 s for a leader's probe, and changes to the node table are saved at once.
- A stopping node ended its member before its port, looked restarted, and lost its vote just before it became
  absent. The port closes first now.
- A learner holds no elections, so it reported a dead leader for ever, which would have kept the voters from
  resuming. Only voters report a leader now.

## Checks

| break, not committed | caught by |
| --- | --- |
| ignore the witnesses | `TestRolledBackVoterDoesNotFormAQuorumWithALaggingOne`: the acknowledged key reads as absent |
| resume the old member beside a leader | `TestRestartedVoterRejoinsAsANewMember`. Its first version passed, because it rolled back to a member that had already been removed; it now rolls back the current one. |

`go test ./internal/cluster -run RandomFaults -faults 150 -fault-seed N` pauses voters, restarts them on kept,
old and empty disks, and restarts all of them, while two clients increment a counter. Seeds 4 and 5, at a load
average of up to 140 on 8 cores, ended at 3,528 (3,527 confirmed, 6 with an unknown outcome) and 3,429 (3,429
confirmed).
