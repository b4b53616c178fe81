# A clone that wrote first deleted the original's objects

Found by the archive tester. A shorter period on a copy of the nodes deleted all archived footage, with no take-over.

**Cause.** The first writer kept the generation.

**Fix.** The head records a hash of each node's machine ID, firmware UUID and permanent hardware addresses, and of the creation time
of its state directory. A node with another hash writes nothing until an unchanged node is running. If none is, the generation ends.
The second reader proposed the UUID, which only the superuser can read, hence the addresses. Inode numbers and the addresses of
virtual interfaces were rejected, since they can change at each start. [Y3](Y3-copy-of-earlier-release.md) covers a head without hashes.

**Tests.** `TestGenerationEndsOnlyIfEveryNodeIsACopy`, `TestCopyOfAllNodesContinuesAsARestoredClusterAndIssuesNewCameraIDs`,
`TestInstallationIDChangesWithTheMachineButNotAtARestart`. No virtual machine was cloned.

**Cost.** Moving all nodes at once, or changing all their adapters, needs a take-over. A new node uploads a few seconds later.

**What remains.** A disk image with the same identifiers, started while the original is stopped, has the same inputs as a restart, so no
rule can let one delete and not the other. `TestKnownIssueIndistinguishableCloneThatWritesFirstDeletesNoObject` shows it. Two designs were
rejected by reasoning:

- Ending the generation at every restart of all nodes stops eviction and expiry after each power failure.
- A lease, which a starting cluster waits out, adds only an original that runs and records nothing: one that records writes a manifest
  every five minutes, which reveals an older image. It would keep new holds out of the bucket after each restart.
