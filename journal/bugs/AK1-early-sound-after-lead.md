# AK1: sound played early after an audio-only file

- **Found by** the tester of the export's fixes.
- **Symptom:** With AAC at 8 kHz, all sound of the video file was up to 96 ms early.
- **Cause:** AH5's fix gave the packet that spans the first picture to the earlier file, and its rest was too short to be filled with a packet of silence.
- **Fix:** That packet starts the next file.
- **Cost:** Its part before the picture is not played.
- **Test:** `TestSoundIsInStepAfterAnAudioOnlyFile`
