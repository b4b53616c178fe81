# C12: redirected secrets kept mode 0644

- **Found by** the clients tester.
- **Symptom:** the output files of `camera import --json`, `cluster token`, `cluster init` and `console` were readable by all users.
- **Cause:** each command had to restrict the file itself, and only two did.
- **Fix:** the root command restricts it before any command of one list runs. No cost.
- **Test:** `TestRedirectedOutputIsPrivateIfItMayHoldASecret`.
