# One unreadable object made a camera's other objects unavailable

Found by the archive tester. An intact object next to a failing, partly expired one replayed no frame.

**Cause.** One failed table marked the whole summary as unreadable.

**Fix.** Only the spans of that object are marked.

**Tests.** `TestUnreadablePartlyExpiredObjectAffectsNoOther`.

**Cost.** None.
