# H13: a wrong current password was not audited

- **Found by** the connectors tester.
- **Symptom:** Seven wrong `current_password` values added no event.
- **Cause:** The handler recorded only success.
- **Fix:** It records `session.refuse`.
- **Test:** `TestAuditLogCoversEachAccess`.
- **Cost and limits:** As with sign-ins, an attempt that the rate limit refuses checks no password and is not recorded.
