# R5, A10: a crash left a change without its audit event

- **Found by** the record and access testers.
- **Symptom:** After SIGKILL of the answering node, holds were released with no event.
- **Cause:** Handlers recorded the event after the commit.
- **Fix:** The commit also writes its events under `api/pending-events/`. After the request, its node, or the first running one, records
  those that the log lacks, and deletes the row once two nodes have them.
- **Test:** `TestEveryCommittedChangeOfAKilledNodeIsAudited`.
- **Cost and limits:** Larger commits, and a deletion up to twice a second.
  A revocation is now recorded when it commits, not when it is requested.
