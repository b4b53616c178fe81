# The expired part of an object returns (open)

Found by the archive tester. After a longer period or during a pause of deletion, footage that read `expired` replays again if
the rest of its object was kept. On the disks it would be gone.

**Cause.** A query hides those parts by the policy of the node's last deletion, and nothing records what was hidden.

**No fix yet.** These designs were compared by reasoning, and none was built:

| Design | Obstacle |
| --- | --- |
| Keep the latest expiry of each camera | It would also hide backfill that arrives after the period was lengthened. |
| Replace the entry with a trimmed one | An inspection, also by a node of 997b6b5, restores the spans from the object. |
| Put each pass's expiry in a manifest, and apply it to the entries | It should work. It needs a manifest a minute for ever, and eviction and inspection must respect it. |
| Trim the entries in each pass | It reads a table and writes an entry for every camera each minute, five times the uploads' entries. |
| Trim them when the policy changes | A hold or period that was confirmed in between would lose footage, as in [Y4](Y4-pending-tombstone-replays.md). |
| During a pause, hide by the last trusted time | A period that is shortened during the pause would hide footage that the disks keep, and that a hold can still save. |

Any lasting mark also conflicts with a node that has not yet deleted its copy: after a longer period or a hold, that copy replays, and
its eviction would hide it for good. The present error is on the safe side, since what replays is stored and can be held.

**Test.** `TestKnownIssueExpiredPartOfAnObjectStaysExpiredUnderALongerPeriod`.
