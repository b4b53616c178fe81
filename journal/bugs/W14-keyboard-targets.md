# W14: keys reached another target than the chosen one

- **Found by** a browser tester.
- **Symptom:** Enter added another camera. The time field kept a refused time, and Space repeated its error. In full screen a typed time ran
  as shortcuts.
- **Cause:** The cursor was an index. The Go button kept the focus. A hidden field cannot take the focus.
- **Fix:** The cursor is a camera. A refusal focuses the field, and the next seek resets it. `T` reveals the bar in full screen.
- **Test:** "the list's cursor stays on its camera" and "the time field drops a refused time" in `test/browser/display.test.js`.
- **Cost and limits:** None.
