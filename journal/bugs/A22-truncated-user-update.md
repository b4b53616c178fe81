# A22: the event of a large account omitted its change

- **Found by** the access tester.
- **Symptom:** With 60 groups, `user.update` lacked the added group and the new password.
- **Cause:** The detail began with all groups, and is cut at 1,024 bytes.
- **Fix:** It lists the changes first.
- **Test:** `TestRequestEdgeCases`.
- **Cost and limits:** A change of more groups than fit in that size is still cut.
