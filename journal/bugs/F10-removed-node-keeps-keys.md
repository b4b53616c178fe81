# A removed node kept the keys if it stopped at once

Found by the operator tester. `control/` still held the keys.

**Cause.** Only a supervisor round noticed the removal.

**Fix.** A draining or voter-only node asks its peers once more when it stops.

**Tests.** `TestNodeThatIsStoppedRightAfterItsRemovalErasesItsSecrets`.

**Cost.** Up to 0.5 s at such a stop.
