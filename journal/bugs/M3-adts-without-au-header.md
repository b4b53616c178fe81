# AAC in ADTS frames without an AU header was dropped silently

**Found.** The reports tester sent such RTP payloads. The recording had no sound, and the log no warning.

**Cause.** The ADTS header was read as the AU header of a fragment, and a unit that was never completed was dropped without an error.

**Fix.** A payload that starts with the ADTS sync word is parsed as ADTS. Every dropped unit is reported.

**Test.** `TestADTSWithoutAUHeaderIsDecoded`, `TestAACUnitThatIsNeverCompletedIsReported`.

**Cost and limits.** An ADTS frame that spans several such packets is skipped, with the warning.
