# A replaced host took its name back

Found by the operator tester. The old host restarted each second, and became the node again while its replacement restarted.

**Cause.** A second host was refused only while the first answered. Otherwise it counted as a change of address.

**Fix.** The state file keeps the `join_revision` under which it was admitted. A host is refused if the node has joined again at another address.

**Test.** `TestReplacedHostCannotTakeOverWhileItsReplacementIsStopped`.

**Cost.** An optional field in `control/state`.
