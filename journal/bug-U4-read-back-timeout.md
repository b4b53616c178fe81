# U4: over a slow link, the read-back timed out for ever

- **Found by** the third operator tester.
- **Symptom:** At 4 Mbit/s with 96 cameras, 5 of 113 objects reached a manifest in 10 minutes.
- **Cause:** One request with a timeout of a minute read back all written objects, and each retry began again.
- **Fix:** A request has as many objects as are read at once, which is 8.
- **Cost:** Up to 8 requests between nodes for a manifest. A link that needs over a minute for 8 samples, about 0.5 Mbit/s for each node, still stalls with an alarm.
- **Test:** `TestReadBackOfAFullManifestEndsOverASlowLink`.
