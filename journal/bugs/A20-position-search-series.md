# A20: later searches of a series were missing from a camera's audit events

- **Found by** the access tester.
- **Symptom:** Of four overlapping position searches, three periods were in neither the camera's nor the group's log.
- **Cause:** A series recorded each camera once, with the period of that step.
- **Fix:** A series is one viewing. Each step records the union of the periods, which a search shows in all of the series' events.
- **Test:** `TestEventsOfASeriesHaveItsLatestDetailAndEnd`, `TestSearchSeriesAuditsEachCameraOnce`.
- **Cost and limits:** Two more records for each step. A camera that only some steps returned also gets the whole period.
