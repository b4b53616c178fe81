# `archive_missing` outlasts the new upload

**Found.** The tester of the archive's fixes followed the procedure for a lost store. All footage was uploaded again, but the alarm
stayed until a second comparison.

**Cause.** Only `inspectObject` clears a loss that other objects have replaced, and an upload requested no inspection.

**Fix.** An upload requests an inspection of the objects whose lost frames it has. If the node stops in between, the next comparison
clears the alarm.

**Test.** `TestMissingObjectCountIsZeroOnceTheFootageIsUploadedAgain`.
