# AE3: a link that slows just after a source opens is taken for a slow clock

- **Found by** the tester of the agent's fixes.
- **Symptom:** Frames were dated up to 5 s late, and not marked as estimated.
- **Cause:** Three slow windows suffice to rescale the clock, and only a fast clock marks its frames.
- **Open:** no fix was attempted. Frames could be marked while the rate rests on few windows.
- **Test:** `TestKnownIssueLinkThatSlowsAfterTheOpeningIsTakenForASlowClock`.
