# A declared drill could delete the working cluster's archived footage

- **Found by** the operator tester. A `restore --drill` accepted `archive take-over --yes`, and its retention then deleted the cluster's objects.
- **Cause.** Only the confirmation's text warned of drills. The take-over did not check the declaration.
- **Fix.** A declared drill refuses it. The flag is that of the lineage, since `retention confirm` deletes the row of the pending restore.
- **Cost.** A drill that is to become the cluster needs another restore, without `--drill`.
- **Tests.** `TestDeclaredDrillCannotTakeOverTheArchive` fails without the fix. `TestStateOfADrillNeedsOverwriteForARealRestore` shows that a real restore clears the flag.
