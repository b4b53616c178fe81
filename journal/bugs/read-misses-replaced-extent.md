# A read failed on a corrupt extent that repair had replaced

- **Found by** CI, as a rare failure of `TestFlippedBitCostsOneExtent`.
- **Symptom:** A read of frames that the store listed as intact ended with a checksum error.
- **Cause:** A corrupt extent leaves the inventory before the index. Its replacement can be committed between the two, or during a read. The read then follows a run that still lists the old extent.
- **Fix:** After a corrupt extent, `ReadFrames` looks the frame up again, and continues if it is now in another segment.
- **Rejected:** Updating the index first. A position query could then omit fixes of frames that a later inventory lists.
- **Cost:** One more lookup for each failed read.
- **Test:** `TestReadContinuesInTheReplacementOfACorruptExtent`.
