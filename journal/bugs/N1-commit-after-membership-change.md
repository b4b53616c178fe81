# A commit just after a membership change could be lost

Found by reading the design, and not seen on processes or in the model.

**Cause.** A leader counts acknowledgements in the former configuration until it has applied a change. The restart rule assumed a majority of the new one,
so one rolled-back and one silent holder hid such a commit.

**Fix.** The leader writes `Voter` in the node table after it has applied a change, and makes no further change before that. `PlanRestart` also needs
enough answers from the table's voters.

**Test.** `TestRestartWaitsForTheFormerVotersUntilTheNodeTableShowsAChange`.

**Cost.** A power failure between a change and that write waits for the former voters too.
