# A list with a wrong separator was one data directory

Found by the tester of leads. The node recorded in a new directory such as `/a /b`.

**Cause.** Only an absolute path was required.

**Fix.** A path with a space, `,`, `;` or `:` before a `/` is refused unless it exists, so that footage already recorded there opens.

**Tests.** `TestDataDirectoriesWithAWrongSeparatorAreRefusedUnlessThatPathExists`.

**Cost.** Such a directory must be created by hand.
