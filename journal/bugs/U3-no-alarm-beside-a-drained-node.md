# U3: `not_saving` was not raised beside a drained node

- **Found by** the operator tester.
- **Symptom:** With one of three nodes drained and one crashed, no frame was saved, and no alarm said so.
- **Cause:** The alarm counted the draining node, to which cameras can return only with a quorum.
- **Fix:** Without a quorum it does not count.
- **Test:** `TestDrainingNodeSavesNoFramesWithoutAQuorum`.
- **Cost and limits:** If the quorum ends before a drain has moved its cameras, the alarm is raised although some still record.
