# A11: a replay's audit event understated its footage

**Found by** the access tester.

**How it showed.** After a disk failure, some nodes showed 3 of 10 minutes.

**Cause.** The detail that arrived last won, and a disk failure divides a process among origins.

**Fix.** The newest detail by time wins.

**Test.** `TestViewingKeepsItsNewestDetailInAnyOrderOfArrival`.

**Cost.** One more key per replay. Earlier releases ignore it.
