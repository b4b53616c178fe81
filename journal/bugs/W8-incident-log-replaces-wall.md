# W8: the incident log replaced the saved wall

- **Found by** a browser tester.
- **Symptom:** After Watch or a click on a time, the wall was gone and "Video wall" did nothing.
- **Cause:** Watch opened a view of only its cameras. A replay lost its mark at the first update of the URL, and counted as the wall's page.
- **Fix:** Watch adds its cameras to the saved view. A replay from the log keeps its mark, is never saved, and links to the wall.
- **Test:** "Watch and a replay from the incident log keep the wall" in `test/browser/display.test.js`.
- **Cost and limits:** Cameras that are added to such a replay are not saved either.
