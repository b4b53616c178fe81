# A clone that wrote first deleted the original's objects

Found by the archive tester. A shorter period on a copy of the nodes deleted all archived footage, with no take-over.

**Cause.** The first writer kept the generation.

**Fix.** The head records a hash of each node's machine ID and of the creation time of its state directory. A node with another
hash writes nothing until an unchanged node is running. If none is, the generation ends. Hardware addresses and inode numbers
were rejected, since containers and some file systems change them at each start.

**Tests.** `TestGenerationEndsOnlyIfEveryNodeIsACopy`, `TestCopyOfAllNodesContinuesAsARestoredClusterAndIssuesNewCameraIDs`.

**Cost.** Moving all nodes at once needs a take-over. A new node uploads a few seconds later.

**What remains.** A disk image with the same machine ID has the same inputs as a restart of the original, so no rule can let one
delete and not the other. Ending the generation at every restart of all nodes would stop eviction after each power failure.
`TestKnownIssueIndistinguishableCloneThatWritesFirstDeletesNoObject` shows it.

**Second reader:** The argument holds only for an image on the same virtual hardware while the original is stopped. `identifyInstallation`
could include the SMBIOS UUID where it is readable, and a lease in the head, which a starting cluster waits out before it deletes, would
reveal a running original.
