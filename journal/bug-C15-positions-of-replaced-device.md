# C15: a position search looked complete after a device was replaced

- **Found by** the clients tester.
- **Symptom:** no `incomplete` entry, although the first device later uploaded fixes.
- **Cause:** the search trusted the newest device's report.
- **Fix:** times of a shared key that the timeline calls `unknown` give `no_contact`. **Open:** a camera that has never connected
  is not listed.
- **Cost:** a timeline for each such camera.
- **Test:** `TestPositionsThatAReplacedDeviceMayHoldAreIncomplete`.
