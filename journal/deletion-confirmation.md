# Confirming a deletion

`retention set patrol 90s`, typed for `90d`, deleted a group's footage in two minutes. A hold release, a resumed
deletion and a forced node removal could do the same.

| Option | Result |
| --- | --- |
| Confirm every shorter period | Rejected on paper. The first `retention set 30d` of a new cluster would ask too, and operators would learn to pass `--yes` always. |
| Confirm only if footage has expired at the moment of the change | Rejected on paper. With a minute of footage, `90s` deletes nothing at once and all of it 90 s later. |
| Compare what the old and the new policy have deleted after 24 h | Rejected on paper. From `1h` to `90s`, both have deleted everything by then. |
| Confirm if footage expires earlier than before, and within 24 h | Chosen. It compares the two policies' cutoffs for each range of capture time, so holds, former groups and estimated times count. |

`90h` for `90d` is not caught while all footage is under 66 h old. The operator then has at least a day to correct it.

The amount comes from fresh inventories, because the catalog is 2 to 10 s old. It is prorated within spans and ignores
that an estimated frame's period counts from its arrival, so it can be too high.

Two changes can delete together what neither does alone: releasing a hold while there is no rule, and setting a rule while
everything is held. Each change therefore also writes the clock checkpoint, on condition of its revision.

The confirmation is a flag, not a digest of the amount. The amount grows every second while cameras record, so a digest
would never match.
