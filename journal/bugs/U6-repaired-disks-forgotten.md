# U6: two nodes with repaired disks could not be drained after a rolling restart

- **Found by** the third operator tester.
- **Symptom:** `drain` and `remove` said that the nodes might share footage.
- **Cause:** That a failed disk had been repaired was only in memory, as in [O4](O4-drained-nodes-after-restart.md).
- **Fix:** Each node saves its repaired data directories in its catalog, and reports them. A directory leaves the list in the first round in which it is readable.
- **Cost:** One more field in the catalog.
- **Test:** `TestRepairedDisksStayRepairedAfterARestartOfAllNodes`.
