# A9: requests for objects of other groups were not audited

- **Found by** the access tester.
- **Symptom:** No `request.deny` for a refused feed, replay, export, revocation, camera addition or password reset.
- **Cause:** Only status 403 was recorded, and these answer 404 or 400.
- **Fix:** A refused camera or group is recorded where it is looked up, a live feed once per connection. Any change that answers 404 to a
  caller of some groups is recorded too.
- **Test:** `TestRequestEdgeCases`.
- **Cost and limits:** That last rule also records a mistyped name.
