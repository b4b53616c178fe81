# C4, D14, L1: a late request undid later changes

- **Found by** the clients, dataplane and leads testers.
- **Symptom:** A paused node executed an abandoned revocation and revoked the new key. Late requests also cleared a revocation, enabled a
  disabled user, moved a camera and shortened retention.
- **Cause:** No change had a precondition, and an ownership edit started even after its context had ended.
- **Fix:** `commitAs` wraps all 23 routes that commit. Each commit rewrites one `api/last-changes/` row per object, and fails with 409 if
  that row is newer than the revision that the client names. A request that names none gets the revision of its arrival in the kernel
  (`TCP_INFO`) once it is 1 s old. Key changes commit their rows first, so a refused one seals no epoch. An edit no longer starts after its
  context has ended.
- **Test:** `TestLateChangeDoesNotUndoALaterOne`, `TestEveryRouteThatChangesControlStateGuardsItsCommits`,
  `TestSupersededRevocationIsRepeatedOnlyWithANewRevision`.
- **Cost and limits:** One lasting row per changed object, one more read per commit, and one more commit per key change. For a request without a
  revision that a proxy delays, see [L1](L1-delayed-request.md). Nodes of the previous release neither check nor write the rows.
