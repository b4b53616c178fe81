# W7: searches hid matches

- **Found by** a browser tester.
- **Symptom:** Older used an edited filter at the old position. `"shots fired"` and `shots-fired` matched nothing.
- **Cause:** Each page read the filters again. Quotation marks and hyphens were matched literally.
- **Fix:** A cursor keeps its query. Both characters separate words, in the two logs and in holds.
- **Test:** `TestSearchIgnoresQuotationMarksAndHyphens`; "Older continues the search that is shown" in `test/browser/display.test.js`.
- **Cost and limits:** None.
