# C15: a position search looked complete after a device was replaced

- **Found by** the clients tester.
- **Symptom:** no `incomplete` entry, although the first device later uploaded fixes.
- **Cause:** the search trusted the newest device's report.
- **Fix:** times of a shared key that the timeline calls `unknown` give `no_contact`. So does a camera that has never
  connected, since it may be recording.
- **Cost:** a timeline for each such camera. Registered cameras that are not yet installed are listed too.
- **Test:** `TestPositionsThatAReplacedDeviceMayHoldAreIncomplete`, `TestCameraThatHasNeverConnectedMayHavePositions`.
