# C7: commands stayed on a cut-off node

- **Found by** the clients tester.
- **Symptom:** With the first saved node cut off, lists were empty or stale and changes failed, although two nodes were healthy.
- **Cause:** The first node that answered `GET /session` was used.
- **Fix:** A marked answer, also an error, is only a last resort, which the commands label. The same request thus selects a node with a
  quorum.
- **Test:** `TestMinorityOfTwoNodes`, `TestMarkedSuccessIsUsedIfNoNodeGivesAnUnmarkedAnswer`.
- **Cost and limits:** As for C3.
