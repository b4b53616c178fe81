# Holds that went to the old bucket did not reach the new one

Found by the tester of the archive's fixes. One node kept the old store for a while. A later recovery had none of the holds from that time.

**Cause.** The digest in the head said that they were stored.

**Fix.** The maintainer checks that the policy exists.

**Test.** `TestPolicyThatWentToAnotherBucketIsWrittenAgain`.

**Cost.** One more request for each poll of the maintainer.
