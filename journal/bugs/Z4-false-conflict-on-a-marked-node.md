# Z4: a marked node that could commit gave a false conflict

- **Found by** the tester of the source and client fixes.
- **Symptom:** With one node's mesh port blocked, a key rotation or a retention change on it failed with "the object was changed after this
  request was made", although nothing else changed it.
- **Cause:** The Go client and the console ignored the revision of every marked answer, so they had no newer one for the repetition.
- **Fix:** Both use the revision of a `superseded` refusal even if it is marked, since the node synchronizes before that refusal.
- **Test:** `TestSupersededChangeIsRepeatedWithTheRevisionOfAMarkedNode`, and the browser test "a superseded change is repeated with the
  revision of a marked node".
- **Cost:** None. A change is still repeated only within 5 s.
