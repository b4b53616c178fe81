# A damaged Pebble manifest hid archived footage

Found by the archive tester. One node replayed nothing with no alarm, and allowed `camera delete`.

**Cause.** Pebble drops the tables that a damaged, truncated or unnamed manifest lacks, and still replays the later log, which
has the index's state. The check of the records found neither a cut between two records nor a missing marker.

**Fix.** For all Pebble databases, a small file has the synced size of the manifest, and tables or logs without a marker are
corruption. An archive index of 997b6b5 is counted once against its totals.

**Tests.** `TestManifestThatIsTruncatedAtAnyByteIsCorruption`, `TestMissingManifestMarkerIsCorruption`,
`TestIndexOfAnEarlierReleaseThatLacksObjectsIsRebuilt`.

**Cost.** An unsynced write for each flush and compaction. One scan of the index after the upgrade, while the node reads through
the others.
