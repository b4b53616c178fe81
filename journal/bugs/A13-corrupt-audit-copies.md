# A13: two flipped bits and a new disk lost audit events silently

**Found by** the access tester.

**How it showed.** All nodes listed 2,996 or 3,996 of 5,000 events as complete.

**Cause.** Nothing read the log until a refill needed it, and a corrupt copy was set aside whole.

**Fix.** A scrubber reads the log at each start and daily. Corrupt copies are merged up to their first unreadable event, again and again, so copies with different damage complete each other. Meanwhile searches on that node name it as incomplete.

**Rejected or failed.** A placeholder for an unreadable event: it would hide the real one on a node that is down.

**Test.** `TestDamagedCopiesCompleteEachOther`.

**Cost.** A daily read of the log. If an event is unreadable on every node, the later events of its process stay in the corrupt directories.
