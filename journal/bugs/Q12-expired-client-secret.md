# Q12: an expired client secret ended every single sign-on session

- **Found by** the clients tester.
- **Symptom:** With a provider that answers `invalid_request` to the kind of client authentication that it does not support, 5 of 5 sessions
  ended when the secret expired.
- **Cause:** The fix of A14 took that answer for a refusal of the token whenever the other kind failed too.
- **Fix:** A refresh token is stored with the kind that succeeded, and `invalid_request` is a refusal only in answer to that kind.
- **Test:** `TestSingleSignOn/sessions_follow_the_provider`, whose provider now answers in that way.
- **Cost and limits:** For a token of an earlier release the code counts only if both kinds get it, until one refresh has succeeded.
