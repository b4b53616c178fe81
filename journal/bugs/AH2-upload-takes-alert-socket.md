# AH2: an upload took the alert socket

- **Found by** the clients tester.
- **Symptom:** While `--upload-only` sent a removed camera's backlog from a vehicle's spool directory, `agent alert` also raised the alert on that camera. If an agent with `--key-file` started meanwhile, its alerts went only there, and later nowhere.
- **Cause:** The upload opened `agent.sock` in the shared directory.
- **Fix:** An upload with one key opens no default socket in a directory that has a vehicle's spools. Opening none at all would have ended `agent status` during the upload of a single camera.
- **Cost:** `agent status` needs `--control-socket` for such an upload, or the camera's own directory as `--spool-dir`.
- **Test:** `TestUploadOfARemovedCameraTakesNoAlert`
