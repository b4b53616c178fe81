# The last picture of a connection that marks each slice or field counted as damaged

**Found.** The reports tester sent field pictures over RTSP, and one RTMP message for each slice. One intact picture of each stream was
marked.

**Cause.** Where the end mark follows each slice, nothing showed that the last picture had all of them.

**Fix.** It is whole if it ends with a mark and has as many slices as every picture before it.

**Test.** `TestLastPictureOfAConnectionThatMarksEachSliceIsDamagedOnlyIfItLacksOne`.

**Cost and limits.** If the number of slices varies, the last picture is still marked. No field-coded stream was run; its fields count
as slices.
