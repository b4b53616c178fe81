# Changes after the backup

This design was replaced by [one model for restores](restore-model.md). The copies in the data directories, and when a change is confirmed, still apply.

## Problem

A restore undid every later change: held footage was deleted within 26 s, and a revoked key worked again.

## Options

| option | outcome |
| --- | --- |
| Replay the audit log | Not built: it holds descriptions, not password hashes or keys, and each new kind of change would need a rule. |
| Restore from the newest copy in the restoring host's data directories | Not built: that host may be new, and another node's disk may return days later. |
| A copy of the whole state in every data directory, merged three ways whenever it returns | Chosen. Each kind of record has a rule in `bootstrap/rules.go`, and a test fails for a kind without one. |

Revisions of different lineages do not order changes. Each commit that carries entries across therefore also writes the revision that
they came from, which gives every state a version vector. A copy's value replaces an entry only if the copy knew that entry; otherwise it is a
conflict. There are no tombstones, so 8-byte hashes of the carried keys tell a key that was deleted after the restore from one that never arrived.

A returning revocation may find its camera streaming. It moves the running epoch to the unsealed list, as a takeover does when both members are
unreachable, and the coordinators seal it.

## What the first version still revived

| case | cause | fix |
| --- | --- | --- |
| A rotated join token | The copy has no cluster record. | Every restore draws a new secret. Copying the secret would have left the old token valid until a disk returned, and for ever if none did. |
| A removed node | The copy had no node rows. | They are copied. Elections rewrite them, so their revision cannot tell a node that joined again; `join_revision` does. |
| A password, role, group move, key or approved device | In a conflict the whole current row won, and a mere change of owner is a conflict. | These fields record the revision that they replaced. Lineages rise, so that orders them without a clock. Group moves already had times. |
| A deleted user whose row changed after the restore | A deletion lost every conflict. | The kind's rule sees it. The user is disabled, not deleted, because the row may be a new account of that name. |
| Every change, after two restores in a row | All entries of a seed had the origin of the restored state, which the returning disk had never seen. | An origin for each key, passed on by later seeds. |

## When a change is confirmed

| option | outcome |
| --- | --- |
| Ask every node to save, and wait 100 ms | Built in 64c31ff and removed. It ignored errors and timeouts, so a reply proved no more than without it. |
| Wait for a majority or all of the copies | Not built: a second commit protocol beside etcd's. It cannot fail a request either, since the change has taken effect and the reply may hold a key that is shown once. |
| Wait for the answering node's copy; the others write when their watch delivers the commit | Chosen. Writes take at most 1/50 of the time, averaged over a minute, so only a sustained series of commits delays one. |

## Which nodes follow

Every node followed any later lineage that it heard of. A drill has the cluster's keys, so one probe from it replaced the state of a
working cluster.

| option | outcome |
| --- | --- |
| A drill option for `restore` | Not built: forgetting it would cause the same loss. |
| Follow only without a quorum | Not enough: a drill that is still running takes over at the next power failure. |
| Also follow only an answer from an address in the node's own table | Chosen. Only an administrator's `restore` or `join` on one of the cluster's hosts produces such an answer. |

Statuses, reads and snapshots of another lineage are ignored. Peer certificates name the lineage, and the mesh refuses another one, since a
drill's node has the ID of a running node. A restored cluster gives clients a node's address only once that node has followed.

| case | cause | fix |
| --- | --- | --- |
| A node that joined after the backup erased its state. | Its ID is among those that a restore skips, so it was told that it had been removed. | Only a node that the restored cluster has listed is told so. One that was removed while down, before the backup, therefore keeps its keys. |
| A node of an abandoned restore brought its released holds and shortened retention to the working cluster. | Its copy descends from the working state, so each of its changes won the merge. | Such a copy is merged without a common ancestor, and deletion pauses. Discarding it would lose its holds and reissue its epochs. |

Limits: a restore on one of the cluster's own hosts cannot be told from a recovery, so a node that reaches it and no quorum follows it.
Voters that regain their quorum before they reach a restored node run beside it until an administrator stops them.
