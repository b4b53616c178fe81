# Share links

## The problem

To show one unit to someone outside dispatch, an administrator had to create an account and move the camera into a group of its own. The unit
then left its dispatchers' list, and the outsider could replay all of its earlier footage and read its positions.

## A guest is a principal below every role

| option | why not |
| --- | --- |
| A viewer account with a list of cameras | Every route of the viewer role, present and future, would have to remember a second check. About 45 did at the time. |
| A signed, stateless link | It cannot be revoked without a list of revocations, and a restore from an older backup would revive it. |
| Separate routes for guests | The live socket and the replay would exist twice, as would the browser's failover. |
| **A role below viewer, with no groups** | Chosen. A route refuses guests unless its line in the table names that role, and a handler that checks groups finds none. |

A test sends a link's secret and its session token to every route of the OpenAPI document, so a new route cannot be forgotten.

Callers' links looked similar, but share only the QR code: one creates a camera and binds to a phone, and the other is a credential. Share links
use the code of passwords and sessions instead: the hash, the limit on guesses, and the signed claim.

## What leaked when only cameras and periods were checked

Each of these was found by reading what the two stream formats send, and has a test.

- **Positions** share the sequence series of the main video, so every subscription gets them. Dropping them makes a jump in sequence, which a player must treat as a missing
  picture. They are therefore sent with no payload.
- **A replay starts at the keyframe before its period**, and ends with B-frames' references after it. The filter starts at the first keyframe within the period, which costs
  the guest up to one GOP. Cutting exactly would need a transcoder.
- **A live join gets the cached GOP**, which for an offline camera is up to 60 s older than the link. The same filter applies, from the link's creation.
- **Later tracks.** The filter names what may pass. The dispatcher's speech was added afterwards, and was withheld with no change.

## Ending

A link follows its creator's present permissions. The alternative, independence as for API tokens, would let a supervisor keep watching for 30 days after
dismissal, through a link made for the purpose.

Accounts keep working without a quorum, because dispatchers need the picture most in a failure. Links do not: a cut-off node cannot learn of a revocation, and
nobody acts on a guest's picture. The first version ended guests' streams at the first check without a quorum. A node's own stall can cause one, and a WebRTC
player does not reconnect, so it now takes two in a row.

`BenchmarkShareLinkRevocation`, 20 of each on three nodes of a busy host: the last socket closed at most 211 ms after a revocation was sent, and 204 ms after an expiry.
That is the 200 ms of the existing supervisor of streams, so no further mechanism was built.

The tile's **Shared** comes with the camera view's existing updates. Polling would have cost a request per console every few seconds, and a notice on the live socket
would have missed tiles in replay.
