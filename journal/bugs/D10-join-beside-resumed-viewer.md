# A new viewer got no cached keyframe after another's failover

**Found.** The dataplane tester used a GOP of 10 s. A viewer that joined 3 s after another had resumed on the node waited 6.5 s.

**Cause.** The node had subscribed after the resumed viewer's last frame, and forgot at its first eviction that it had left out the
keyframe.

**Fix.** It remembers that until the cache has had a keyframe.

**Tests.** `TestViewerThatJoinsBesideAResumedOneGetsTheCurrentGOP`.

**Cost and limits.** None.
