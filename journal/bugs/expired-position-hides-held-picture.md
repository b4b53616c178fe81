# An expired position hid a held picture

- **Found by** the storage tester's random timelines, in 3 of 5 runs. ee665e8 has the same code.
- **Symptom:** After retention, a replay of a held range lacked the last picture before a pause of the source, and called its time `never_captured`.
  The picture was still on the disks: a replay of a longer range had it, and so did any replay once the index was rebuilt.
- **Wrong guess:** That a position ended the read early. It would have had to be 2 s beyond the range.
- **Cause:** That picture is complete only when the pause ends, so later positions precede it in sequence. Retention deleted such a position, which lay beyond the hold.
  The index took the position's time for the start of what remained, so the picture's span began after the range.
- **Fix:** What follows an expired extent starts at the end of its video, or 2 s before its last position, whichever is later.
- **Rejected:** The same rule in `SpanSet.Remove`, for every caller. It shortened the gap of a corrupt extent by a frame interval, and broke the bound on a span's length.
- **Limits:** A corrupt or evicted extent of such a position still shifts the start until the index is rebuilt.
- **Test:** `TestHeldPictureReplaysAfterThePositionThatOvertookItIsDeleted`. The three seeds that had failed then omitted no picture.
