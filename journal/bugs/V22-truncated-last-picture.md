# A picture cut at a packet boundary was exported as intact

**Found.** The vehicle tester cut an MPEG-TS file within its last picture.

**Cause.** The end of the file counted as the end of a PES packet without a length.

**Fix.** The last picture is whole only if its PES length is reached or its last packet has stuffing.

**Test.** `TestPictureThatIsCutAtAPacketBoundaryIsDamaged`.

**Cost and limits.** A last picture that fills its last packet exactly, about one in 184, is stored as damaged.
