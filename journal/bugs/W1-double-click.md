# A double click on Disable enabled the user again

A browser tester found that the second click reached the Enable button that had replaced Disable.
One listener now ignores a repeated click, or a held Enter key, that reaches another control than the first did.

Test: "a double click or a held Enter key on Disable does not reach Enable" in `test/browser/forms.test.js`.
Cost: a deliberate second click on a changed button must come after the system's double-click time.
