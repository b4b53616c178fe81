# A24: a blank time zone closed the connection

- **Found by** the access tester.
- **Symptom:** `/parse/time?zone=%20` got no answer.
- **Cause:** The check for a required parameter did not trim it, so the location was nil.
- **Fix:** It trims every required parameter.
- **Test:** `TestRequestEdgeCases`.
- **Cost and limits:** None.
