# Z1: an input loss under 2 s read as saved

- **Found by** the tester of the source and client fixes.
- **Symptom:** 1.5 s of datagrams were dropped and the agent logged the loss, but the timeline said `saved` and the manifest had no gap.
- **Cause:** Since [V17](V17-input-loss-as-pause.md) the agent sent a loss instead of a pause. Saved spans bridge steps under 2 s, and only
  a pause divides them.
- **Fix:** For such a step the agent sends both, and the loss overrides the pause. Subtracting every loss from the saved spans would be wrong,
  since a loss may span frames that were uploaded.
- **Test:** `TestShortLossOfInputIsAlsoReportedAsAPause`.
- **Cost:** One more event per short loss.
