# A15: a slow single sign-on provider ended all sessions

- **Found by** the access tester.
- **Symptom:** A provider with single-use refresh tokens answered after 12 s, and 10 of 10 sessions ended.
- **Cause:** The answer with the new token was lost at the timeout, and the refusal of the old token was taken for the removal of the user.
- **Fix:** The row records that a sent request had no answer. The next refusal starts 15 minutes in which the sessions are unchecked and
  have `renew_within_s`. The console reads its session every 2 minutes, and passes through the provider in time.
- **Rejected:** A longer timeout only moves the limit, and ignoring the refusal keeps removed users signed in.
- **Test:** `TestSingleSignOn/a_lost_answer_to_a_refresh_leaves_time_for_a_renewal`; "a single sign-on session is renewed if it later needs that"
  in `test/browser/display.test.js`.
- **Cost and limits:** A user who is removed just after a lost answer keeps a session for up to 15 minutes and two check intervals. A leader
  that crashes between an answer and its commit still ends those sessions.
  `TestKnownIssueRemovalAfterALostRefreshAnswerEndsTheSession` shows the kept session. The crash has no test.
