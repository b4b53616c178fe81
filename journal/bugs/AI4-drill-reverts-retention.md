# An erased drill reverted retention rules at the next restore

- **Found by** the operator tester. After a `restore --drill`, the next real restore deleted or lengthened every rule that had been set or shortened since, with no audit event.
- **Cause.** The drill wrote its policy to the bucket. A restore inherits every generation, and takes each group's longest period. No rule is the longest.
- **Fix.** A declared drill writes no policy.
- **Rejected.** Ignoring the rules of every generation that may be a drill would also drop the longer periods of a real restore, and so delete footage early.
- **Cost.** Holds and cameras that were added in a declared drill end with it. A take-over lists its cameras with archived footage as `recovered camera ID`.
- **What remains.** A drill without `--drill` counts as a real restore. Its longer periods return, as `docs/archive.md` says.
- **Test.** `TestDeclaredDrillChangesNoRuleOfALaterRestore` fails without the fix.
  `TestKnownIssueUndeclaredDrillChangesNoRuleOfALaterRestore` shows it for a period.
