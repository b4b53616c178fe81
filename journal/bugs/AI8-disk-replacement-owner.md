# AI8: the documented disk replacement left the node unable to start

- **Found by** the operator tester.
- **Symptom:** An unprivileged node exited with "permission denied" on a new file system.
- **Cause:** The step in docs/storage.md did not set the owner.
- **Fix:** It includes `chown`.
- **Cost:** None.
- **Test:** None: only a document changed. The tester's control run, with `chown`, passed.
