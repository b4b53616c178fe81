# Uploads used more than their share of the memory

Found by reading. The archive's eighth of `memory_mib` went to parts alone.

**Cause.** Each upload also maps 1 MiB for reads and blocks.

**Fix.** Parts get five sevenths of the share, so that both fit.

**Tests.** `TestUploadsWithLessMemoryThanAPartEachStayWithinItAndFinish`.

**Cost.** Fewer concurrent uploads on nodes with under about 900 MiB.
