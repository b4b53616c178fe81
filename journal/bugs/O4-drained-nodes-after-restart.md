# O4: two drained and stopped nodes blocked each other after a restart of the others

- **Found by** the second operator tester, in the fix of [F7](S8-F7-drain-dead-node.md).
- **Symptom:** `drain` and `remove` failed, and all gaps read `unavailable`. So did one dead node after the upgrade from 997b6b5.
- **Cause:** that a node had been evacuated was only in memory. An earlier release's catalog does not say which nodes it has included.
- **Fix:** the catalog saves the evacuated nodes, and peers report them. The earlier catalog stays no evidence, since it may be a
  new node's empty one ([S3](S3-forced-removal-unconfirmed.md)).
- **Cost:** one more field, and an upgrade step: remove dead nodes first.
- **Test:** `TestDrainedAndStoppedNodesStayEvacuatedAfterARestartOfTheOthers`.
