# Unexplained node exits and capture-time errors (not reproduced)

**Found.** Each was seen once, in runs of earlier commits: [independent-check.md](../independent-check.md) and [simulator.md](../simulator.md). No
log remains to show a cause.

**Attempt.** Four random promise runs with 30 node faults, two of them on a heavily overloaded machine, had no `node_crash` and no
`capture_time_error`. Several causes of both have been fixed since, but nothing ties them to those runs.
