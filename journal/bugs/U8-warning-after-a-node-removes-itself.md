# U8: `node remove` warned that no node has a quorum

- **Found by** the operator tester.
- **Symptom:** The warning followed a successful removal of the profile's first node.
- **Cause:** That node has left the quorum by the time it answers, and so marks its answer.
- **Fix:** The Go client gives no warning for a deletion that a quorum has committed.
- **Test:** `TestNodeThatRemovesItselfCausesNoWarning`.
- **Cost and limits:** Other HTTP clients still see the header.
