# A damaged object that no manifest lists is never deleted

**Found.** The archive's developer, with the random histories that flip bits. A node crashes after the PUT of an object, which
is then damaged. It stays in the bucket after all footage has expired.

**Cause.** A comparison adopts an unlisted object from its own description. If that is unreadable, `inspectObject` finds no frames
and adds no entry, and deletion selects only objects of the index.

**Open.** A fix was not attempted. `requireConvergence` exempts such objects.

**Test.** `TestKnownIssueDamagedObjectThatNoManifestListsIsDeletedAtItsExpiry`, expected to fail.
