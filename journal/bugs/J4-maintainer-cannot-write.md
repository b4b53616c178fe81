# A maintainer that could not write stopped policies and deletion

Found by the operations tester. No hold reached the bucket and nothing expired, with no lasting alarm.

**Cause.** Only read errors raised the alarm or moved the role.

**Fix.** After a failed PUT or DELETE, the node repeats a harmless one at each probe. While that fails, it has `archive_error`
and yields the role. The errors of maintenance tasks raise the alarm too.

**Tests.** `TestNodeThatCannotWriteKeepsItsAlarmAndAnotherMaintainsTheArchive`, `TestFailingMaintenanceIsAnErrorOfTheNode`.

**Cost.** None without a fault.
