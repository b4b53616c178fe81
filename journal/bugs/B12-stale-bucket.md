# One node with the old bucket stopped uploads and declared losses

Found by the archive tester. After a change of stores, most footage stayed unarchived with no alarm, and correct nodes reported
`lost`.

**Cause.** The copy has the marker. One rejection dropped an upload, the next empty attempt cleared the error, and nobody
checked a loss.

**Fix.** A rejected object goes to the next node. A second node must confirm a loss. Each probe asks for the newest object, and
a node that lacks one that another reads has a wrong bucket. It rebuilds its index if it has skipped a manifest. An upload's
error lasts until its frames are archived.

**Tests.** `TestNodeWithAnEarlierCopyOfTheBucketDeclaresNoLossAndReportsAnError`,
`TestNodeWithAnEarlierCopyOfTheBucketStopsNoUploadAndReadsThroughTheOthers`.

**Cost.** A damaged object is read by a second node.

**What remains.** The two buckets look the same until the first upload. Two wrong nodes confirm each other's losses.
`TestKnownIssueTwoNodesWithAnEarlierCopyOfTheBucketDeclareNoLoss` shows the false loss.
