# AH4: a short loss of sound was signed as `never_captured`

- **Found by** the clients tester.
- **Symptom:** After 320 ms of RTP packets were lost before the agent, the report said that the camera had not recorded that sound.
- **Cause:** An agent reports neither a pause nor a loss of under 500 ms, and the export took each unreported step for a pause.
- **Fix:** An unreported step is `unknown`, since no stored recording shows which it was. A reported pause still reads `never_captured`.
- **Cost:** A real pause of under 500 ms reads `unknown` too. The agent knows some of these steps to be losses, and still does not report them.
- **Test:** `TestGeneratedSilenceIsAGap`, which expected `never_captured` before
