# A take-over of the archive superseded itself

- **Found by** the operator tester. With 100 ms of store latency, one `archive take-over` made six audit events. With 300 ms it did not end, with 1 s it
  failed with a false 409, and the earlier generations were not closed.
- **Cause.** The client marked the request as idempotent, so it also went to the next node every 300 ms. The copies superseded and canceled each other.
- **Fix.** It goes to one node, like other changes. Of the other marked changes, none waits for the store.
- **Cost.** If that node fails, has no index yet or needs over a minute, the command fails and must be repeated.
- **Test.** `TestTakeOverReachesOneNodeAtATime`.
