# The disks buffered 5% of the outage for which they were sized

Found by the archive tester. Acknowledgements stopped early in an outage of the store.

**Cause.** By default, archived footage filled 95% of each disk, and nothing is evicted without the store.

**Fix.** By default it keeps a tenth. Evicting during the outage was rejected, since the object cannot be verified then.

**Tests.** `TestEvictionWithoutAMaximumAgeKeepsNineTenthsOfTheSpaceFree`.

**Cost.** More replays read the bucket, unless `archive.local_retention` is set.
