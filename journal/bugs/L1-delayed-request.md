# L1: a delayed request without a revision, a late deletion and a late release

- **Found by** the leads tester.
- **Symptom:** A request that a proxy had held, and whose client had gone, enabled a disabled user and shortened retention. A late `camera
  delete` revoked a key before it was refused, and a late `hold release` applied under a retention period that had been confirmed without
  its footage.
- **Cause:** The client's close arrives one round trip after the delayed request, and so after the commit. A deletion claimed its rows only
  in its last commit. A release had no precondition.
- **Fix:** Each last-change row names its connection. A request without a revision waits 500 ms for its cancellation if another connection
  has changed the object since its own was opened. A release always waits, and is superseded by a later change of its cameras' retention. A
  deletion claims the camera and its key first.
- **Rejected:** Refusing such a request outright: a program of the previous release with two connections would get 409 for its own changes.
- **Test:** `TestChangeThatMayBeLateIsDroppedIfItsClientHasGone`, `TestLateDeletionOrReleaseIsSuperseded`.
- **Cost and limits:** Those requests take 500 ms. Open: a request without a revision that is delayed outside the node's host, and that its
  client neither cancels nor closes within 500 ms of its arrival, is applied
  (`TestKnownIssueDelayedRequestOnAnOpenConnectionUndoesNoLaterChange`). Nothing tells it from a new request.

**Second reader:** The argument holds only if the connection was opened after the later change. In the known issue's test `mayPrecede`
already detects the request, so a 409 would fix it, and requiring a revision would fix the rest; the obstacle to both is compatibility with
clients that send none.

**Attempt:** With 409 whenever `mayPrecede` holds, the known issue's test passed, and `TestLateChangeDoesNotUndoALaterOne` failed for a new
request on a pooled connection. The node has the same input in both: an open connection, a change on another, and then a request. It was not
kept. A client that is still waiting overlaps the later change, so either order is linearizable; one that gives up must close or name a revision.
