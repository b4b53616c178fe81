# A5: a request in flight undid a reset or a demotion

- **Found by** the access tester.
- **Symptom:** A former holder's repeated password change replaced a confirmed reset, and a demoted, disabled administrator restored their
  own account.
- **Cause:** The caller was checked before the transaction, which retried on a conflict with the old permissions.
- **Fix:** `auth.Service.WithAuthority` makes every commit of a request conditional on the caller's account row and sign-out row.
- **Test:** `TestRequestInFlightDoesNotUndoTheDisablingOfItsCaller`.
- **Cost and limits:** One more read per commit.
