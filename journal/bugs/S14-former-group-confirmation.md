# S14: a shorter period of a former group needed no confirmation

- **Found by** the storage tester.
- **Symptom:** footage fell from 7 years to 30 days unasked.
- **Cause:** the effect was measured only as far ahead as the new period, but the other group's period applied.
- **Fix:** it is measured as far ahead as the longest period.
- **Cost:** none.
- **Test:** `TestShorterPeriodOfAFormerGroupNeedsConfirmation`.
