# A failed source stayed dead and blocked reloads

**Found.** The vehicle tester wrote another codec to a named pipe once. Separately, a URL that was bad from the start made a reload with
another camera's new key fail.

**Cause.** Only network sources were reopened, and a reload validated unchanged sources.

**Fix.** Named pipes are reopened. A reload validates only new locations, and retries a source that never worked.

**Test.** `TestNamedPipeIsReopenedAfterAnotherCodec`.

**Cost and limits.** An agent with unusable data on a named pipe reports it and keeps running, as with a network source.
