# With one of three nodes down, a second that restarts serves nothing

Observed in the random fault runs.

**Cause.** A runs, B restarts and C is silent. That looks the same whether B is intact, or B and C committed a revocation and B was rolled back.

**Partial fix.** A stopped process never uses its vote again. Of three voters, one whose port refuses connections loses it after 5 s, not 30 s. Five voters keep
the 30 s, so that stopping them in turn does not leave two that a restart needs. Replay from B was rejected: B would authorize users from a state that may be old.

**Test.** `TestVoterRestartsSoonAfterTheProcessOfAnotherHasEnded`.

**Cost.** A restart of over 5 s moves the vote to a spare node.

**What remains.** A restart within those 5 s, or within 30 s of a host's failure, still waits
(`TestKnownIssueVoterThatRestartsJustAfterAnotherHasStoppedServesNothing`).

**Second reader:** The argument holds: `boundCommits` needs two answers from each majority, and only C can exclude a commit of B and C.
Shorter delays would narrow the window but not close it.
