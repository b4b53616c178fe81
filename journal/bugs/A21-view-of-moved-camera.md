# A21: a view was hidden from the administrator of its camera's new group

- **Found by** the access tester.
- **Symptom:** After a camera's move during a live view, the new group's administrator found no view.
- **Cause:** An event has the group of its start.
- **Fix:** Every 200 ms a node records each open viewing again whose camera is in another group.
- **Test:** `TestAuditLogCoversEachAccess`.
- **Cost and limits:** One pass over the open viewings at that interval.
