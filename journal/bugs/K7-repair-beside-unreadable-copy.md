# K7: repair of held footage in an unreadable file never finished

- **Found by** the second record tester, in the fix of [S4](S4-S5-unreadable-segments.md).
- **Symptom:** held frames kept one copy, with three writable nodes.
- **Cause:** a node replaces an unreadable extent only when it has received all its frames, and those beyond the hold had expired.
  Repair preferred that node for its adjacent frames.
- **Fix:** repair prefers a node without an unreadable copy. **Open:** if no other node can take the copy, the extent at the
  hold's end keeps one readable copy. No fix of that was built:
  - Replacing the extent once the node has every retained frame needs the times of the others, which are in the unreadable bytes.
    The received frames end within the hold, so they do not show that the next one is outside it. A wrong guess destroys a held
    frame's last copy, whose read error may be transient.
  - Keeping both needs a disk that lists a frame twice, which its index cannot.
  - Sending the expired frames too works only if the source still has them. Each node cuts its own extents, so it may have deleted them.
- **Cost:** none.
- **Test:** `TestRepairAvoidsANodeWithAnUnreadableCopy`, and for the open part `TestKnownIssueOnlyOtherNodeCannotReplaceAPartOfAnUnreadableExtent`.
