# One missing manifest lost the later holds and cameras of a recovery

Found by the archive tester. No hold or camera returned, no alarm said so, and `archive take-over` failed for ever.

**Cause.** Only the newest manifest named the newest policy, and the previous one was deleted.

**Fix.** If the named policy is gone, also one that was merged, the newest in a listing is used. Each policy is stored twice. If
none is left, `archive_error` names an object whose creation accepts the loss. Keeping the previous policy was rejected: it
would be merged in place of the newest, with no error.

**Tests.** `TestRestoredClusterFindsTheNewestPolicyAfterALoss`,
`TestTakeOverAfterTheLossOfAllCopiesOfAPolicyNeedsAnAcknowledgement`.

**Cost.** A second PUT and DELETE for each change. The first comparison after an upgrade writes the copy.
