# `archive_missing` outlasts the new upload

**Found.** The tester of the archive's fixes followed the procedure for a lost store. All footage was uploaded again, but the alarm
stayed until a second comparison.

**Cause.** Only `inspectObject` clears a loss that other objects have replaced, and an upload requests no inspection.

**Open.** A fix was not attempted. An upload could request an inspection of its camera's lost objects.

**Test.** `TestKnownIssueMissingObjectCountIsZeroOnceTheFootageIsUploadedAgain`, expected to fail.
