# A damaged object that no manifest lists is never deleted

**Found.** The archive's developer, with the random histories that flip bits. A node crashes after the PUT of an object, which
is then damaged. It stays in the bucket after all footage has expired.

**Cause.** A comparison adopts an unlisted object from its own description. If that is unreadable, `inspectObject` finds no frames
and adds no entry, and deletion selected only objects of the index.

**Fix.** The comparison remembers the objects that it could not adopt, and deletion treats each as footage from any time before
its upload. An entry without frames was rejected: it could replace the uploader's entry, and 997b6b5 would delete it despite a hold.

**Cost.** Any earlier hold on the camera keeps such an object. After a restart of the maintainer, it waits for the next comparison.

**Test.** `TestDamagedObjectThatNoManifestListsIsDeletedOnceNoHoldCanCoverIt`. `requireConvergence` now exempts only an object that
was damaged before its generation listed it, and only until it has expired.
