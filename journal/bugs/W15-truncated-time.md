# W15: a small tile cut off the time of day

- **Found by** a browser tester.
- **Symptom:** At 390 px a replayed tile showed only the date.
- **Cause:** Date and time were one truncated text.
- **Fix:** The date shrinks first, and a small replayed tile hides the button that applies only to live video.
- **Test:** "each replayed tile shows its time of day" in `test/browser/display.test.js`.
- **Cost and limits:** A small tile may show no date; the time field has it.
