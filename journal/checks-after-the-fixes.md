# Checks and costs after the fixes of 997b6b5's bugs

They ran on the product code of 37c250b, unless another commit is named.

| check | result |
| --- | --- |
| The testers' 179 scripts | 174 pass. D13 fails. The two of L1 and those of B14 and L5 end in an error of the script. At a load of 60, 947ac38 also failed D4, D9 and M1. |
| Three encoders live in a browser through a node kill, a disk failure and a restore | Each export verifies and has every picture. |
| `node-faults`, `fencing`, `power-failure`, `disk-loss`, `weak-coverage`, `site-congestion`, `archive-faults` | One run each meets every target. |
| Promise seeds 991001 to 991020, at scale 0.25 | 19 pass. See below. |
| Seed 770033, and the random timelines, on 046fe4a | 12 of 12 and 4 of 4 runs pass. |
| `make release-check` | Passes. |
| The client record, on db433be | 12 of 16 runs have no violation outside six known classes. No run loses an acknowledged frame. See below. |

**Seed 991014** fails `replay_incomplete` in 2 of 3 runs. A node returns with an empty disk, and another is cut off 1.7 s later, apparently before
repair has run. The frames read `unavailable` meanwhile, and the final replay has them. The checker counts that as one fault, and is unchanged.

**The four runs of the client record:**

- One showed [AP1](bugs/AP1-drain-beside-a-cut-link.md), and a pause that read `lost` ([T2](bugs/T2-long-input-loss.md)).
- In one, four reads timed out while the store was paused. Its checker also took three frames for acknowledged that the agent had not read yet.
- In one, an export counted five pictures as `undecodable`. That was not traced. Earlier runs showed the same at an irregular frame interval
  after both of a camera's nodes had restarted.
- In one, an acknowledged alert stayed open at the end of a partition, and a node honored two withdrawn sessions while two others were paused. Neither was traced.

## Cost

The runs alternated with 997b6b5 on 32 cores. [Performance](../docs/performance.md#cost) has the figures. The median of cameras per core
is within 997b6b5's range in `quarter-county` and `county-failover`. The latter missed a target in two of three runs, and on 997b6b5 in one. For each
commit, those were the runs that waited longest for the host's CPUs. On a quieter host, 046fe4a and 997b6b5 met every target in three runs each,
with 393-400 and 395-409 cameras per core.
