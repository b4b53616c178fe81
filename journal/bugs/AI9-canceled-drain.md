# AI9: `node drain` did not end after its drain was canceled

- **Found by** the operator tester.
- **Symptom:** It printed nothing more, and ran until it was interrupted.
- **Cause:** It had no case for a node that is not draining.
- **Fix:** It fails once a node that it saw draining no longer is.
- **Cost:** None.
- **Test:** `TestDrainEndsWhenItIsCanceled`
