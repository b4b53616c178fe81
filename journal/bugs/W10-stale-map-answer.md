# W10: the map's answer outlived its time

- **Found by** a browser tester.
- **Symptom:** The nearest cameras stayed listed after a seek, and a late search replaced the live wall.
- **Cause:** An answer was tied only to its place.
- **Fix:** A seek or a new question clears the answer and drops one that is on its way. The nearest cameras have the time of the question.
- **Test:** "the map's answer is dated, is cleared by a seek, and is dropped if it comes after one" in `test/browser/display.test.js`.
- **Cost and limits:** None.
