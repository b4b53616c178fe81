# Z3: lost sound on plain UDP read as never captured

- **Found by** the tester of the source and client fixes.
- **Symptom:** In 2 of 4 outages of 2.6 s, the video was `lost` and the audio `never_captured`.
- **Cause:** Only the audio track's own 4-bit continuity counter marked its loss, and ffmpeg's audio PES packets have about 16 transport packets.
- **Fix:** A loss that the video's counter shows also marks the next audio PES packet that starts. Ending the current one instead would
  discard intact sound.
- **Test:** `TestAudioLossThatOnlyTheVideoCounterShowsIsMarked`.
- **Cost:** A true pause of the sound during which video packets were lost reads `lost`, as it does with RTP headers.
- **Second fix:** If the input resumed with audio, or the video's counter hid the loss too, the sound was written before any loss was known.
  On plain UDP, audio after a timestamp step of over 250 ms now waits for two pictures, or 3 s, and any loss that they show marks it.
  The tests are `TestHiddenAudioLossThatEndsBeforeTheNextVideoPacketIsMarked` and `TestAudioLossThatBothContinuityCountersHideIsMarked`.
