# G2: positions on stalled disks were left out, and the answer looked complete

- **Found by** the core tester.
- **Symptom:** with both copies stalled, or one stalled and one down, a track or search was empty with no `incomplete`.
- **Cause:** a search skips a stalled disk with no error, and the catalog lists its footage until `repair_delay`.
- **Fix:** the search asks each node what it cannot read, before and afterward. A camera with such footage that no other node
  and no object has is `unavailable`.
- **Rejected:** an error from a node with such a disk. Two failed disks would then stop every search, also after repair.
- **Cost:** two more rounds of calls for each search. A node of the previous release does not answer them.
- **Test:** `TestPositionsOnStalledDisksAreReportedUnreadable`.
