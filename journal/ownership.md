# Ownership and fencing

## Problem

A camera needs one writer, and a new one within about 550 ms of a failure. The old writer may be alive, paused
or cut off, and must then be unable to store, show or acknowledge a frame. A revocation has the same need.

## Prior systems

- **BookKeeper** (`LedgerRecoveryOp.java`, and the opening of its "Fencing" page). A recovering client fences the
  ledger on the bookies with its first read, reads forward from the last confirmed entry, and writes each
  entry that it finds again. We took the central idea: the storage side refuses the old writer, so nothing
  depends on the old writer learning that it has lost. We need no recovery pass, because the camera still has
  every unacknowledged frame and replay is a union with no agreed last entry.
- **Leases in etcd.** An early prototype measured 1-2 s for the shortest lease and up to 5 s when the leader
  dies, which alone exceeds the 1.5 s promise. Not built.

## Decisions

| question | choice | alternative, and why not |
| --- | --- | --- |
| Who takes over | The surviving member. Its seal is a local flag, so a takeover is two etcd round trips and no other message. | A controller node adds its own failover and a seal round trip. Other nodes act only if both members fail, or the survivor does nothing for 2 s. |
| Order | Read, seal, compare-and-swap, announce, in one pipeline. Only a [move](#a-move-that-loses-its-quorum) omits the seal. | The compare-and-swap alone would validate a cached record. The read stays because it shows a quorum before a working pair is sealed. For about 67 cameras it took 3-40 ms, and the commit 10-22 ms. |
| A commit that times out | Nothing. A process serves an epoch when it sees a committed record that names it, from any source. Edits are idempotent. | A claim ID in each proposal is needed only if the proposer must know that its own proposal won. |
| Who removes an unsealed epoch | A node of the old pair, once it has applied the newer record or restarted. | Seal requests from the new owner need a retry loop and an owner, which a revoked camera lacks. |
| Both members lost | The other nodes divide these cameras by ID and replace the pairs unasked. | Waiting for the next Hello makes a reconnect wait on etcd, and three edges race for each camera. |
| Moving a working camera | Only two moves exist: replace the replica, and promote the replica. | A direct move to a third node needs its own transfer of state. The two moves reuse takeover, at three moves for each camera that a returned node should own. |
| Lost replication messages | After 200 ms the owner sends a probe behind its frames, and resends only if the replica reports a hole. | A retransmission timer would double the traffic to a replica that is merely slow. |
| Batching acceptances | One 25-byte message per frame, which the mesh coalesces. Commit reports go in one message per owner. | A second batching timer would add delay and save no system call. |

Both members together spend about 3 µs per live frame (a benchmark that 3f35b9e removed, 1,000-byte payloads, with the test
network's copy, on a busy machine). That is 90 µs of a 3,000 µs camera-second, so there is one lock and no sharding.

## A move that loses its quorum

Three full disks were freed, two of three voters were killed 5 s later, and the cameras on the surviving pair stayed dark. The rebalance
had sealed them and could not commit. Kills at random times on a saturated core did not reproduce it, because the window is one etcd commit.
Stopping the voters as soon as a survivor logged its read did: see the last row.

| option | outcome |
| --- | --- |
| Lift the seal after a failed commit | Unsafe. The commit may have been applied, and a revocation may since have sealed the new epoch at the new replica alone. |
| Commit first, and list the old pair in `unsealed_epochs` | Takeovers do not seal that list, so one could leave the old epoch running after a single fault. |
| Commit first, with the old pair in `previous` | Chosen. The new owner is always an old member, so the two epochs never run together. It then removes the field, at one more batched commit a move. Until then every change seals both pairs. |
| Runs with dark cameras on the surviving pair | 10 of 10 when sealing first, 0 of 8 with `previous`. Runs that left that pair no camera are not counted. |

Earlier releases ignore the field, so moves seal first until every node's heartbeat names this release. Takeovers keep their order.

## Wrong guesses

- **`sync.Map` for `Lookup`** was 4% of node CPU at 1,000 cameras. It is now a paged array of atomic pointers.
- **Least-loaded placement after a whole-cluster restart.** Eight nodes chose at once from counts that included
  the dead pairs, and owned 97-116 of 800 cameras. Keeping each camera on its former nodes gives 99-102.
- **Damping by doubling** a delay from 100 ms. With four nodes and 100 cameras, and each node paused for 700 ms
  in turn, it allowed 937 epoch changes before it took effect. Jumping to twice the observed absence at the
  second false suspicion allows 607, and none afterward. The first still adds only 100 ms, because one short
  pause should not slow the next real failover.
- **The highest live incarnation as the only floor for a grant.** See [the simulation's findings](deterministic-simulation.md).

## Balance, in virtual time

| case | cameras owned per node | epoch changes |
| --- | --- | --- |
| 800 cameras, each claimed by three of 8 nodes at once | 99-102 | 800, the claims alone |
| One of 3 nodes returns, 200 cameras | 66-68 | 202 |
| One of 8 nodes returns, 800 cameras | 100 | 301 |
