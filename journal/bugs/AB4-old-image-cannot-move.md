# A node from an old disk image could not change its address

Found by the tester of the core's fixes. The node took its own former address for that of a replacement.

**Cause.** The join revision of [U5's fix](U5-replaced-host-returns.md) kept the image's value, which preceded the node's last join.

**Fix.** A host that catches up at the address in its row adopts the row's join revision. The error also offers a join under the same name.

**Test.** `TestNodeFromAnImageBeforeItsLastJoinCanChangeItsAddress`.

**Cost.** None.
