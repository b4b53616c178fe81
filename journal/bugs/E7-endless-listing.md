# A listing that did not advance was repeated without limit

Found by the tester of public bug reports. The comparison sent thousands of requests a second and never ended.

**Cause.** Neither the library nor `AbortUploads` checked the marker.

**Fix.** A repeated marker is an error.

**Tests.** `TestListingThatDoesNotAdvanceFails`.

**Cost.** None.
