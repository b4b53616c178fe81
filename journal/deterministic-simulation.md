# Deterministic simulation

## Problem

The faults that break fencing need several rare events within milliseconds. A run with real processes takes
over a minute for three faults and does not replay.

## Prior system

TigerBeetle's simulator (`src/vopr.zig`) draws the cluster and the fault rates from one seed, checks safety under
faults, and then checks that the cluster converges. We took both phases and the per-seed mix of faults. It
advances in fixed ticks. Ours uses an event queue, because the bonding code has deadlines from milliseconds to seconds.

## Choices

- The real agent core, handshake and fan-out run too, beyond ownership, replication, bonding and the store.
  X25519 is then 47% of the CPU time, and a seed costs 38 ms for about 5,500 steps and 8 faults. A model agent
  would have halved that, and both product bugs below lay between components.
- Ingest's session table is a model, because the real one is tied to sockets. The model makes no decision about
  keys or epochs, so no second check hides a break of the coordinator's.
- The fencing check is stricter than the promise: no frame first sent after the *commit* that ends an epoch may be
  stored, published or acknowledged under it, whether or not any client has heard of the new epoch.
- A crash keeps all unsynced writes or none. Pebble's partial crash iterates over a map and would not replay.

## Findings

The fault generator has changed since the first one, so each bug has a direct regression test.

| seed | check | cause | test |
| --- | --- | --- | --- |
| 84, the only failure in 6,000 | `liveness` | A clone got a new incarnation. Before its first frame arrived, the enrolled spool was granted its old, lower one. The clone's frames then raised the live sequence, and the real camera was never live again. A grant is now never below the epoch's previous grant. | `TestRunIsRaisedAboveAGrantThatHasSentNoFrameYet` |
| 201106 | `unmarked_delay` | A frame from a dead process was read after its successor's first heartbeat and mapped with the successor's clock, so it looked newer than it was. Clock mapping now names the process. | `TestInstantOfARestartedProcessIsNotMapped` |

Three faults were in the simulation itself:

- `revoked_frame` fired for frames that were refused under a revoked key and later uploaded under the new one.
- The model kept unanswered Hellos for ever, so a later owner granted a camera's very first Hello and caused a gap.
- The scripted single-fault test asserted a picture age under 1.5 s behind a load balancer that keeps failed nodes
  in its draw, where the time to find a working node has no bound. It failed in 2 of 420 runs, with up to 1,747 ms.
  It was changed to direct landing (worst of 420: 1,130 ms). That made it easier, so the
  [independent check](independent-check.md) restored the balancer: it now runs with both kinds of landing.

## The checks can fail

Each break was made alone and never committed. Counts are failing seeds among the 200 that run by default, by the
first check that fired.

| break | caught by |
| --- | --- |
| Seal: compare-and-swap with no seal | `revoked_frame` 15, `stale_epoch_frame` 9 |
| Seal: a member confirms a seal that it has not made | `revoked_frame` 14, `stale_epoch_frame` 2 |
| Seal: an unanswered seal is not listed as unsealed | `stale_epoch_frame` 3, `revoked_frame` 2 |
| Second copy: acknowledge after one sync | `early_acknowledgement` 197 |
| Second copy: publish before the replica accepts | `revoked_frame` 12, `stale_epoch_frame` 10 |
| No `fdatasync` of a segment | `acknowledged_lost` 110, `synced_frame_lost` 62, `under_replicated` 28 |
| Revocation: the revoked flag is ignored | `revoked_frame` 62 |
| Revocation: a replaced key is admitted | `revoked_frame` 31 |
| Fan-out reports no gap | `unreported_gap` 174 |
| No rollback check for an etcd member | Outside the simulation. `TestRolledBackVoterDoesNotFormAQuorumWithALaggingOne` lost an acknowledged key on real etcd, and `TestDecideMemberAction` failed. |

The false confirmation was at first **not caught** by any of the 200 seeds: the announcement stopped the epoch a few
milliseconds after the commit. A fault that loses announcements and stalls every watch during a key change closed that hole.

## 100,000 seeds, and a real power cut

At 56e9c41, 100,000 seeds passed in 376 s on 25 cores: 552 million steps, 785,730 faults, 863,547 epoch changes and
50,278 revocations.

The simulation assumes what `fdatasync` does. To check that, three nodes took 60 cameras on one 3-core virtual machine,
whose power was cut after 25 s. An unsynced control file came back empty. All 41,650 acknowledged frames had two copies
and replayed. The saved camera statuses came back empty too, and are now synced.
