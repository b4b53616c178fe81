# Two restores in one minute joined each other

Found by the tester of leads. Two connected nodes had different cameras and holds.

**Cause.** The lineage counts minutes, so both had the same one.

**Fix.** The random name of the restore's seed record identifies it. The control port, the mesh and the merge compare it. A
random part in the number was rejected: it would end the order of restores in time.

**Tests.** `TestTwoRestoresWithOneLineageNumberStaySeparate`.

**Cost.** A header on the control port and a field in node certificates. Earlier releases ignore both.
