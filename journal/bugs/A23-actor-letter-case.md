# A23: an actor with a capital letter could not be searched for

- **Found by** the access tester.
- **Symptom:** `actor=host:JSmith` found none of its events.
- **Cause:** The query was put in lower case, and the stored login name was not.
- **Fix:** A search first lists the stored spellings of its actor from the index, so events of earlier releases are found too.
- **Test:** `TestAuditLogCoversEachAccess`.
- **Cost and limits:** One seek for each known actor. A search for an actor with a capital letter reads events in order.
