# A hold from the incident log covered one camera of a vehicle

A browser tester held an alert of a three-camera vehicle at a page edge, and after a search that matched one camera.
One camera was held, and the row said "Held". The row was built only from the events on the page.
`GET /events` now returns the press's other events in the caller's groups as `related_events`, and the row includes them.

Test: "a vehicle's alert is held on all its cameras, also if the search matches one" in `test/browser/forms.test.js`.
Cost: a new response field, and one index seek for each press on a page.
