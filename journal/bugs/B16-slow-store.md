# A store with 4 s of latency made replays hang, with no alarm

Found by the archive tester. The timeline said `saved`.

**Cause.** The probe allowed 5 s for one request, and a read 10 s for three.

**Fix.** The probe allows 3 s, so a store that passes it can start a read in time.

**Tests.** `TestStoreThatIsTooSlowForAReplayIsAnErrorAndUnavailable`.

**Cost.** A store with 3 to 5 s of latency also gets no uploads.
