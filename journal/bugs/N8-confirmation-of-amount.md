# N8: a mistyped first period, and a confirmation of another amount

- **Found by** the storage and browser testers.
- **Symptom:** `90h` for `90d` asked nothing while footage was young. A confirmation of 3.6 MB deleted 5.0 MB after a hold
  release.
- **Cause:** a first rule was exempt up to half of its period, and the confirmation was only a flag.
- **Fix:** every rule that shortens the life of stored footage asks. A deletion has a token, a digest of its cameras, their holds
  and the periods, and a confirmation with another token is refused. The bytes are not compared, because they grow while cameras
  record.
- **Cost:** a script that sets a first period on stored footage needs `--yes`.
- **Test:** `TestFirstRuleNeedsConfirmationForRecentFootage`, `TestChangeThatDeletesFootageNeedsConfirmation`.
