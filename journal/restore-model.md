# One model for restores

## Problem

Seventeen known issues came from 2,927 lines (counted [below](#size)) that guessed which history is real, from clocks, revisions and hardware
addresses, and then merged mutable rows in three variants. [restore.md](restore.md) describes that design. Each fix added a case.

## The sketch

1. Every restore starts in quarantine, until `cluster promote`.
2. Only facts that accumulate are merged, as a union. Changes that give access, or are cosmetic, are listed and not applied.
3. Another writer under a cluster's generation pauses deletion on both sides, and objects are deleted a day after their tombstone.
4. Identities cannot repeat after a rollback.

## Corrections, from checking it against the known issues and the guarantees

| flaw in the sketch | correction |
| --- | --- |
| Retiring a password without applying the next one locks its user out. | A password change is a rotation, like that of a stream key: the later one applies. |
| Administrator A adds B, and B deletes A. The deletion is merged and B is not, so nobody can sign in. | `restore` issues an API token that no other history knows, as `init` does. It expires after a week. |
| A quarantined cluster overwrites the copies in its data directories. After a drill on a real host, the real cluster's last changes would exist only in a quarantined state, from which few are merged. | A quarantined cluster writes a second file, and replaces the real copy only when it is promoted. |
| A row has no record of which restrictions it has seen, so an old copy would disable a user who was enabled since. Revisions cannot tell, because a rollback issues them again. | Each update or deletion of such a row commits a marker with a random name. A copy counts for a row only if it has a marker that this cluster lacks. |
| States of earlier releases have no markers. | The restore of such a state records its revision and keys. Only copies between it and the restore are compared by revision. |
| Two rotations of one key, in two histories, have no order. | The later time wins, and a rotation is always dated after the one that it replaces. The clock orders only concurrent edits, and no revocation depends on it. |
| A tombstone hides its object from every reader of the log, also from the other writer, and a hold would have to undo it. | The day precedes the tombstone: a node announces a deletion with a manifest, and a day later deletes what has expired under both that policy and the present one. A hold cancels it by changing the policy. |
| If each cluster that finds another writer marks all other generations, two clusters start generations in turn for ever. | A cluster that leaves because of a mark marks nothing. |
| If another writer put a cluster in quarantine, a clone could stop the real cluster's recording. | It only pauses deletion. |
| A deleted camera may have footage on the disk that returns. | Cameras are a plain union. The revocation of its key is merged, and its deletion is not. |
| A backup with a share link that was revoked later brings it back if no disk survives. | A restore ends all share links. |

## Flaws that showed while building

| flaw | how it showed | correction |
| --- | --- | --- |
| A record kept only the first and last time of a repeated revocation. A rotation between them lost the middle one. | `TestRandomMergesKeepTheLatestKeyAndEveryRevocation`, seed 8 | It keeps them all. |
| A merge recorded that it had seen a user whom it did not add. A later restore of a newer backup took that marker, without a row, for a deletion. | Reading | Such a marker has a name of its own, which other histories ignore. Writing none made a late disk withdraw the row again, once the administrator had added it. |
| The daily comparison inherited every generation. Two promoted clusters then stopped uploading what the other had, and evicted nothing. | Three seeds of `TestRandomHistoriesOfTwoClustersLoseNothing` | It inherits only older ones, as before. A promotion, a new generation and a take-over inherit all. |
| A clone is not quarantined, so its policy in the bucket could release real holds. | Reading | A policy carries no markers of holds, and releases none. Only a disk of an earlier, promoted lineage does. |
| A policy that lacked a retention period counted as its removal, so a second writer turned 30 days into forever. | A test by hand | A policy has the markers of the periods. |
| `promote` on a spare host did not see the real cluster, which refuses the ID of a node that it never had. | A test by hand | It probes with the ID that `restore` uses. |
| Two promoted clusters only paused deletion, and the alarms led to confirming that. | A test by hand | The alarm `cluster_split`, during which the last steps are refused. |
| A drill on real hosts merged a user's enabling, and only listed it. The real cluster took the marker of that merge for a change, and disabled the user again. | The recorder, seed 42 | Such a marker counts only after a promotion. |
| A drill's single sign-on checks would use the real cluster's refresh tokens again, for which providers revoke them. | Reading | A quarantined cluster makes none. |

## Options for knowing what a copy has changed

| option | outcome |
| --- | --- |
| Revisions, with a version vector | The earlier design. A rollback issues them again, which needed aliases, and a clock to tell a drill from a restore. |
| A log of changes, each with its old and new value | Not built: exact, but it keeps every old password hash and grows by about 600 bytes for each edit. |
| A time for each field | Used for passwords and keys, where the latest must win. For rights it fails: a later removal of one group hides an earlier removal of another. |
| A random marker for each write, and the intersection of both rows | Chosen. A marker takes about 60 bytes. Only administrators' edits write one, never a takeover. They are not compacted, because a disk may return at any time: 100,000 edits would add 6 MB. |

A merge records a digest of the other row's markers, and not the markers themselves. Otherwise the result would depend on whether a disk with a
temporary restriction returns before or after the disk that has lifted it. The cost is that such a restriction applies, and its lifting is listed.
The intersection can also remove a right that was given after the restore, if a late disk has any edit of that user.

## Options for the delay before a deletion

| option | outcome |
| --- | --- |
| Subtract a day from the cutoff | Not enough: a clone that shortens a period or releases a hold deletes at once. |
| Mark each object in a manifest | Not built: it doubles the manifests, and each pass scans a day of marked objects, 1.15 million at 4,000 cameras. |
| The announced policy in the control state | Not built: megabytes with many holds, in every node's mirror. |
| The announced policy in memory | Not built: a nightly reboot would prevent every deletion. |
| The announced policy in the deleting node's index | Chosen. Its loss only delays a deletion. Eight notices a day make the delay 24 to 27 hours. |

## Why identities can still repeat

Step 4 is not built. A sequence has 22 bits of epoch and 8 of index. It must rise, and agents of the last release compute it. A state that was
rolled back with its memory is identical to its original, so only a clock, an outside witness or randomness can make it issue something else.
Thirty ordered bits leave no room for randomness, and the bucket is optional. Random camera IDs would fit in 32 bits, but 20,000 of them collide
with another 20,000 in 9% of cases, and operators type them. A wider identity needs a new wire protocol and a new store format. So counters still skip by elapsed time,
and three known issues remain. A promotion does not skip again: the margins cover an old cluster that runs on for about a day of the quarantine, and its disks and agents raise the epochs too.

## Results

Of the 17 known issues, 12 are gone. Eleven have ordinary tests, and the stale fingerprint can no longer arise. The test of a drill's disk that joins first
used a revoked token for any change. A revocation in quarantine must count, so the test now uses an added one. Five remain: the three above, the
image of the only voter, and the mark of a key that awaits its device.

A merge takes 4 ms for 100 cameras, and 1 s for 20,000 on a loaded machine (`BenchmarkMergeState`). A node merges equal copies on its disks once.

### Size

The goal was under half, and it is missed. `wc -l` of the files that exist only for restores, without tests:

| part | before | after |
| --- | --- | --- |
| Deciding which history counts, and merging | 1,842 | 1,092 |
| The command, lineages, forks, the copies on disks and in the bucket, placeholders, skipping counters | 1,085 | 1,022 |
| New: quarantine and promotion, the list of changes with its API, the delay of deletions, the alarms, webhooks | | 398 |
| Total | 2,927 | 2,512 |

The first row was `cluster/{history,history_aliases,merge,merge_plan,merge_nodes,origins,drill,tombstones}.go`, `bootstrap/{rules,footage_rules}.go`, `fleet/{restore,drill}.go`,
`auth/merge.go`, `record/merge.go`, `recording/{restore_rules,archive_policy}.go`, `archive/sole_writer.go` and `node/installation*.go`. It is now `restore/{merge,nodes,state}.go`, each
package's `merge.go`, `bootstrap/rules.go`, `fleet/restore.go`, `archive/sole_writer.go` and `archive/driver/policy.go`. The second row guesses nothing, and each of its files keeps a guarantee.

| job | files | lines | without it |
| --- | --- | --- | --- |
| The merge, and change markers | `restore/{merge,state,nodes}`, `control/merge` | 512 | Later holds and revocations are lost. About 45 lines serve only states of earlier releases. |
| The rule of each record | each `merge`, `bootstrap/rules`, `fleet/restore` | 442 | The same. |
| The command, and lineages | `cluster/{restore,lineage}`, `control/restore` | 357 | Old nodes could vote in the restored cluster, and their revisions would compare with its own. |
| The policy in the bucket, and placeholders | `archive/policy`, `driver/policy`, `fleet/placeholder`, `api/camera_recovery` | 328 | With no disk left, archived footage under a later hold expires. |
| Quarantine, splits, and the list of changes | `cluster/quarantine`, `restore/unapplied`, `api/restore`, `health/restore_alarms` | 292 | The cluster must guess again which history is real. |
| Copies in the data directories | `restore/copies` | 253 | There is nothing to merge once the state directories are lost. |
| Second writers, and the delay of deletions | `archive/{sole_writer,deletion_notice}` | 167 | A clone deletes the original's footage. |
| An old image of the first voter | `cluster/fork` | 111 | It elects itself and never rejoins. This is a matter of etcd's revisions, which step 4 would not change. |
| Skipping counters after a rollback | `bootstrap/rollback` | 50 | Camera IDs and epochs repeat. |

Step 4 would remove only the last row and about 40 lines of the rules, so half is out of reach with it too. History aliases, origins and fingerprints are gone.

### The recorder

The `restore` profile of the [independent check](independent-check.md) was adapted to promote, and got drills on real hosts, rollbacks and clones.

| finding | cause |
| --- | --- |
| Streaming cameras read `offline` (P42) | A node without a quorum: a known issue, which the recorder lists too. |
| An export omits up to a GOP as `undecodable` | The product, and no restore is needed. A new incarnation began within the GOP, after a frame interval of over 1.5 times the previous one: 95 after 53 ms, 114 after 52, and 368 after 114. `continuity.Marker` then cannot rule out a missing keyframe. The frames replay. The limit now allows for one late frame. A longer interval is a known issue, since a looser limit has let corrupt pictures through before ([export](export.md)). |
| Audio is dated seconds before it was sent (P111) | The recorder. After a stall it writes the audio that it owes, with the old timestamps. Stopping it for 2.5 s gave 40 such frames. It now records the timestamp too, and the same stop gives none. |
| A pause reads `lost` | The recorder stalled for 0.9 s within a reload, which is the known issue of a pause that begins just before one. |
| A deleted camera exists, or gets a hold (P20, P100) | A restore lay between the two, and it adds any camera that a copy has. The checker now allows for the lag of copies. |
| An epoch changes with no fault (P18); an age is understated by up to 0.19 s (P29) | Not traced. Both showed only on an overloaded machine, P18 also before this change. Those histories were not kept, and neither recurred, even with a whole run on one core. |
