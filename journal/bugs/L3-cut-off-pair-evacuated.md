# L3: two cut-off nodes that still acknowledged were evacuated

- **Found by** the leads tester.
- **Symptom:** their footage read `not_uploaded`, and a plain drain and removal lost it.
- **Cause:** the last inventory of any number of absent nodes was trusted.
- **Fix:** a second silent node makes the result unknown, unless it was evacuated while out of service.
- **Cost:** two dead nodes that were not drained need `remove --force` and a confirmation, and gaps read `unavailable` until then.
- **Test:** `TestTwoAbsentNodesAreNotEvacuated`.
