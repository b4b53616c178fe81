# A much longer route starts a false shortage (open)

**Found.** In the lab. With 600 ms more on every route, unwatched cameras are limited until the verdict, which takes up to 6 s. Their
footage arrives later, and none is lost.

**Cause.** For its first intervals, a step in the route's delay gives the same measurements as a deep queue that has filled. Only limits
tell them apart: they drain a queue and leave a route as it is.

**Tests.** `TestKnownIssueMuchLongerRouteStartsNoLimit`, which fails.

**Attempt.** We let only a growing delay start limits, also when feeds are late. In `bondlab` the longer route still cost 427
camera-seconds of limits, and a queue that grows slowly from 1 s no longer started any. That leaves watched video late to spare
unwatched video, so the change was undone. Repeated stalls were not attempted.

**Second attempt.** The delay behind a queue that is being served cannot rise by more than the elapsed time. We took a rise of over two intervals in one
for a longer route, and tolerated 1.5 times that delay at once. The test then passed, and `bondlab` had no limits for 600 ms. But a link that
stalls and returns narrower gives the same step: a queue that grows slowly from 1 s was no shortage after 15 s, which failed
`TestLimitsWithNoEffectEndUnlessAQueueOverflowsOrGrows`. The margin is needed, because after a step the senders' own resends raise the delay to 1.5 s.
A cap on the step would only move the threshold. The change was undone.
