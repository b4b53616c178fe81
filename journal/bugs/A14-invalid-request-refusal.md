# A14: a refusal with `invalid_request` ended no session

**Found by** the access tester.

**How it showed.** A mock provider refused a refresh token with that code, and the session went on.

**Cause.** The code was not among the refusals.

**Fix.** It is a refusal in answer to the kind of client authentication that last succeeded ([Q12](Q12-expired-client-secret.md)). Otherwise it may mean that the provider needs the other kind.

**Rejected or failed.** Requiring the code from both kinds. The test failed, because its provider accepts only one kind.

**Test.** `TestSingleSignOn/sessions_follow_the_provider`.

**Cost.** A provider that answers an expired client secret with this code ends its sessions.
