# U4: over a slow link, the read-back timed out for ever

- **Found by** the third operator tester.
- **Symptom:** At 4 Mbit/s with 96 cameras, 5 of 113 objects reached a manifest in 10 minutes. `archive_stalled` also said that the archive had not started.
- **Cause:** One request with a timeout of a minute read back all written objects, and each retry began again. The alarm showed the error of the previous attempt while a long one ran.
- **Failed attempt:** Batches of 8 alone listed 55 objects. All nodes share the link, so a batch still timed out, and that discarded the earlier batches.
- **Fix:** The batches before a failed one are published. A batch has 30 minutes, since the store's progress timeout and the failure detector already end one that is stuck.
  The alarm does not show a lack of the index that is older than `object_duration`.
- **Cost:** Up to 8 requests between nodes for a manifest. A node whose own link is very slow is no longer skipped after a minute.
- **Rerun:** The backlog of 79 MB was archived in 8 minutes, with 161 MB sent. By reading, the other holder also uploads the footage of a node that counts as stalled.
- **Tests:** `TestFailedReadBackKeepsTheResultsOfEarlierBatches`, `TestReadBackDeadlineAllowsForASharedSlowLink`, `TestReadBackOfAFullManifestEndsOverASlowLink`,
  `TestSlowUploadIsNotAttributedToAnEarlierLackOfTheIndex`.
