# Reissue keys replaced the keys of cameras that were not listed

A browser tester set Show to Revoked, and Reissue keys replaced the keys of all never-connected cameras.
The form used the search text but not the Show filter. It now uses the query of the list.

Test: "Reissue keys applies only to the listed cameras" in `test/browser/forms.test.js`.
Cost: the form reads all matching cameras, and selects the never-connected ones in the browser.
