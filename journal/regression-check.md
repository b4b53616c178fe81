# The check for regressions since ee665e8

The testers' 179 scripts each start unchanged processes and reproduce one earlier bug. At ee665e8, 175 passed. They ran again on a shared 32-core machine
whose load was between 30 and 700, so a timing failure was repeated beside ee665e8 before it counted.

| code | scripts | result |
| --- | --- | --- |
| ce968aa3 | As they were, with the ports of the TLS fallback added | 165 of 179 |
| 2b9d08b5 | Adapted as below, with one more variant | 177 of 180. D13 is the known excess over `memory_mib: 128`. D9 and D12 are discussed below. |

## The 14 failures of the first run

| scripts | cause | what changed |
| --- | --- | --- |
| F3 | **A regression.** A restore from a node's own state lacked an API token that was confirmed a second before the crash. That state is saved every 1 to 10 s, and ee665e8's merge had brought the token back. The new merge only lists it. | The restore now continues the node's state with its data directories' copy, if that has the same history. |
| B3, B6, F1, F11, F14 | A restore now starts in quarantine. | Every script promotes after a restore. |
| F2 | A drill cannot release a hold. | The script requires that refusal, and runs with and without `--drill`. |
| R3 | New accounts and a first retention period are listed, not applied. | The script requires both. |
| B10, B15 | An object is deleted a day after its notice. | They set `deletion_delay: 1s`. So do B4, B8 and B18, which would otherwise pass with no deletion at all. |
| B14 | It waited for 50 MiB on a disk of which a node keeps 40. It failed at ee665e8 too. | It waits for 32 MiB. |
| L1, twice | A first retention period needs a confirmation. They failed at ee665e8 too. | They confirm it. |
| D13 | The known issue. | Nothing. |

A second reader found the first replacements of F2 and B14 weaker than the originals: one ignored the refusal, and one changed the eviction policy. The table has the corrected ones.

## D9 and D12

Both failed in the second run, at a load near 200, where D9's node shed frames for lack of CPU. They were then run at a raised priority, each beside ee665e8.

| script | ee665e8 | 2b9d08b5 |
| --- | --- | --- |
| D9, a viewer resumes from a full cache | 3 of 3 pass | The checks pass in 3 of 3. One run then failed to remove its directory. |
| D12, a port of 10 Mbit/s with a queue of 10 ms | 2 of 2 pass | 2 of 2 pass |

D12 still shows two differences. On ee665e8 the slow node stayed degraded in all 10 samples. Now it read healthy in 5 and 7 of them, once it had no cameras, and in 4 on ce968aa3.
It got none back meanwhile, and all pictures were live. After the port's repair, ee665e8 and ce968aa3 gave it a quarter of the cameras in 6 to 11 s. Now that took 46 and 50 s,
because the cluster now balances only after a minute of imbalance. That is intended: an empty node is fast, and was refilled and failed again every 15 s.

## Random faults

The testers' six generators ran once each with a new seed, on 797b86c0. Those of storage faults, the archive, the vehicle and the clients passed.

- **Timelines** found [a held picture that replays omitted](bugs/expired-position-hides-held-picture.md), which is fixed. One of the six runs after a fix, at a load near 200, instead read
  1.3 and 2.3 s of two cameras as `never_captured`, at one moment at which the script had written frames. That was not traced.
- **The audit log** lacked one view that a node had served just before it was killed. The documents allow that, and the script excuses only the last 0.3 s before it has reaped the process.

## Packages and upgrades

`make release-check` includes the upgrade from ee665e8 and the earlier releases, two further S3 servers, the deployment guide and Firefox. It passed whole on ce968aa3 in 23 minutes,
and again in 32 minutes, with the test of agents' upgrades, shortly before 39be81ff. Four of Firefox's 24 tests are skipped, for limits of its driver.

## Timings beside ee665e8

Commit e4a2ff96 alternating with ee665e8, on a host that was heavily disturbed. Each cell ends with the CPU time that the host took, in parentheses. Only the last pair was quiet.

| scenario, seed | ee665e8 | now |
| --- | --- | --- |
| `quarter-county`, cameras per core | 524 (25 s) | 409 (234 s) |
| | 411 (240 s) | 409 (187 s) |
| | 467 (0 s) | 580 (0 s) |
| `noisy-hosts`, own: on time, %; delay p99, ms; epoch changes | invalid: 97.05; 1,548; 4,378 (673 s) | 99.989; 460; 939 (168 s) |
| 9101 | 99.82; 1,009; 4,244 (109 s) | 99.995; 462; 774 (66 s) |
| 9102 | 99.79; 891; 4,285 (345 s) | invalid: 99.83; 909; 1,343 (881 s) |
| `county-failover`, own: on time, %; peak p50/p99, ms; ack p99, s; cores | invalid: 97.92; 1,562/2,255; 27; 8.9 (327 s) | invalid: 99.88; 808/1,345; 31; 8.2 (389 s) |
| 9101 | 93.36; 1,153/1,971; 37; 9.4 (234 s) | invalid: 99.994; 587/1,062; 30; 8.2 (348 s) |
| 9102 | 100; 554/948; 1.8; 10.7 (188 s) | 99.997; 531/1,270; 20; 9.4 (61 s) |

The one valid pair of `county-failover` was worse than ee665e8, and its acknowledgements of 20 s are not traced. Two later runs on a quiet host met every target.

The comparison of `quarter-county` and `county-failover` was [repeated on a quiet host](../docs/performance.md#cost). Delays and the failover are shorter than with ee665e8, and `quarter-county` takes 2.6% more CPU time at the median.
