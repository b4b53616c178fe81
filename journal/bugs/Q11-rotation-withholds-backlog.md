# A rotation withheld the backlog of a valid key

**Found.** The clients tester revoked a key, installed the next by a reload, and rotated again while the agent was offline.

**Cause.** The spool had no contact under the second key, so it took that key for the revoked one.

**Fix.** The first contact under each key is saved.

**Test.** `TestRotationDoesNotWithholdTheBacklogOfAKeyThatAReloadInstalled`.

**Cost and limits.** None.
