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
