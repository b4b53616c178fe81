# An import took whole rows as names

Found by the clients tester. `#;Name` gave cameras such as `1;Unit 1`.

**Cause.** The header also matched as one field under the comma.

**Fix.** In a tie, the separator that gives more fields wins.

**Tests.** `TestHeadingsWithoutLettersDoNotHideTheSeparator`.

**Cost.** None.
