# S15b: an offline camera's last position outlived retention

- **Found by** the storage tester.
- **Symptom:** the position search returned it after its expiry.
- **Cause:** fixes from camera statuses were not subject to the policy.
- **Fix:** the search and the map apply it. The saved statuses leave the fix out.
- **Cost:** none.
- **Test:** `TestExpiredPositionOfAStatusIsNotFound`, `TestSavedStatusesHoldNoExpiredPosition`.
