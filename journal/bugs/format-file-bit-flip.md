# A flipped bit in format.json stopped a node

Found by the operations tester, by reading, and confirmed by the test.

**Cause.** A damaged cluster ID counted as another cluster, which is fatal.

**Fix.** IDs are random, so a file that differs from the expected one in one byte is written again, unless it has a newer version.

**Tests.** `TestOpenRepairsAFlippedBitInTheFormatFile`.

**Cost.** None.

**What remains.** A flip that raises the version cannot be told from a newer format.
`TestKnownIssueOpenRepairsAFlippedBitThatRaisesTheFormatVersion` shows it.
