# A16: single sign-on created and changed accounts with no audit event

- **Found by** the access tester.
- **Symptom:** An account was created and became an administrator of all groups. The log had only `session.start`.
- **Cause:** These commits do not pass through a route that audits.
- **Fix:** The callback and the periodic checks commit under an outbox that stores `user.add` or `user.update` with each write of an
  account.
- **Test:** `TestSingleSignOn/the_provider's_changes_of_an_account_are_audited`.
- **Cost and limits:** The event reaches the log up to 500 ms after its commit.
