# W9: the incident log did not follow alerts

- **Found by** a browser tester.
- **Symptom:** An acknowledged alert stayed "Not yet", and new ones were not listed.
- **Cause:** The page loaded once.
- **Fix:** It repeats its search when the open alerts change, at most once a second.
- **Test:** "the incident log follows new alerts and acknowledgements" in `test/browser/display.test.js`.
- **Cost and limits:** A new bookmark shows only at the next search.
