# An administration list acted on objects that it did not show

- **Symptom:** Revoking an old row destroyed the token that had taken its name. New key on an old row lifted a later revocation. A search for "district 4" reissued the keys of
  district 40. A second import hid the warning about the first one's undelivered keys, and the audit log's export used filters that its table did not.
- **Cause:** A change named the page's newest revision, and the page repeated it after a prompt refusal. That guards against a late request, not against an old row.
- **Fix:** Each row keeps the revision of its list, which the server now reads before the list. A destructive change names that, and is not repeated. A user's update first reloads
  the user and compares the creation time, so that it still merges with changes of other fields. The names whose keys an import awaits are in the window's session storage.
- **Rejected:** An ID or an expected creation time in each route would need new parameters for what the revision already says. Refusing a revocation from an old row was built and
  removed: it is urgent, and it still applies to the same camera.
- **Limits:** The warning about undelivered keys ends with its browser tab. The progress of an import counts the cameras that the caller's groups gain, so it includes those of others.
- **Tests:** `test/browser/admin-lists.test.js`, all of which failed before.
