# T3: the warning of missing alerts came after 13 s

- **Found by** the clients tester.
- **Symptom:** With all packets to the browser dropped, "not receiving alerts" appeared after 13 s instead of 3 s.
- **Cause:** The console checked the age of the last line only when a request failed, which then takes the 10 s read timeout.
- **Fix:** Each line restarts a timer that shows the warning.
- **Test:** "the console warns of missing alerts while its requests have no answer" in `test/browser/alerts.test.js`.
- **Cost and limits:** A page whose first line takes over 3 s also shows the warning until then.
