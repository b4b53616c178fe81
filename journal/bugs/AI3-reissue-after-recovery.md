# AI3: after a recovery, `reissue-keys` replaced a key that was in use

- **Found by** the operator tester.
- **Symptom:** A camera that first connected after the backup was `never_connected` although its footage replayed. `reissue-keys` replaced its key.
- **Cause:** Both trusted the restored ownership record, which has no enrolled device.
- **Fix:** A camera in the catalog or the archive is `offline`. Its key counts as used, unless it was rotated and no restore has followed.
- **Cost and limits:** While a restore is unconfirmed, `reissue-keys` fails until a node has built its index. It skips an unused restored key of a camera
  with earlier footage; `camera rotate` replaces that. A connection that left no footage on a surviving disk or in the archive cannot be known.
- **Test:** `TestReissueSkipsAKeyThatWasFirstUsedAfterTheBackup`.
