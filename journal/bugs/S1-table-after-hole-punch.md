# S1-table-after-hole-punch

Found by the storage tester. One flipped bit in the table file of a hole-punched segment made the node delete its held footage.

- Cause: Punching frees the commit tables, so recovery found no extent and removed the file.
- Fix: Recovery finds extents by their checksums wherever no commit table describes the file, also in segments that earlier releases punched. Commit tables are still freed.
- Test: `TestTableIsRebuiltAfterHolePunching`.
- Cost: Such a rebuild reads the whole segment. Extents with estimated times get the widest bounds. A payload that imitates an extent in a partly freed block would be taken for one.
