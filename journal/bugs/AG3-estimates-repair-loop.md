# AG3: retention and repair deleted and copied the same footage for ever

- **Found by** the tester of the client record.
- **Symptom:** After two stalls of a source within an hour, with an earlier hold in the same run, the footage between them outlived its period. If the replica had changed meanwhile, one node deleted its copy in every pass, and repair never completed.
- **Cause:** A disk joins the estimated frames of one incarnation and hour into one range, with the measured frames between them. Repair judged by the ranges of all nodes, and retention by those of one disk.
- **Fix:** Retention also uses the ranges of all nodes, so it can only keep more.
- **Still open:** the footage outlives its period until the hold ends, or by up to an hour with no hold. Joining only adjacent ranges was not tried: it removes the bound on their number, and each inventory carries them all.
- **Cost:** That footage keeps both copies.
- **Test:** `TestRetentionDeletesNoCopyThatRepairWouldReplace`, and for the rest `TestKnownIssueMeasuredFramesBetweenEstimatedFramesExpire`
