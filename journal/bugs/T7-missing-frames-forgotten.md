# An offline run erased the count of missing frames

**Found.** The clients tester deleted a segment, and ran the agent offline. `--upload-only` then exited with 0.

**Cause.** The first run kept the shortfall only in memory.

**Fix.** The spool's state keeps it until a node has answered a status.

**Test.** `TestFramesOfAMissingSegmentAreCountedUntilTheClusterKnows`.

**Cost and limits.** The state has a new optional field.
