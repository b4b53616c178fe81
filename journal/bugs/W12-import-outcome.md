# W12: an import misreported its outcome

- **Found by** a browser tester.
- **Symptom:** After a lost answer the form said "nothing was imported", and did not mention the keys. A list of invalid rows stopped at
  1,000 without a word.
- **Cause:** The repetition had the first preview's digest, and only its refusal was shown.
- **Fix:** After a failure the form compares a new preview with the cameras whose keys it awaits. The error says when its list is partial.
- **Test:** `TestImportSaysThatItsListOfInvalidRowsIsIncomplete`; "an import whose answer is lost says that its keys were not delivered" in
  `test/browser/display.test.js`.
- **Cost and limits:** None.
