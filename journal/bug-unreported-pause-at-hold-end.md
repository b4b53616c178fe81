# A pause at the end of a hold reads `unknown` after retention (open)

- **Found by** the storage tester's random timelines, in 2 of 4 seeds.
- **Symptom:** the last part of a held range turns from `never_captured`, or for a pause under 2 s from `saved`, to `unknown`. No frame is missing.
- **Cause, by reading:** an offline agent with a full spool keeps its space for alerts and reports no pause. The only evidence is then
  the next frame, which expires.
- **Options:** keeping that frame breaks the limit of 2 s beyond a hold. Reporting the pause can displace an alert. Neither was built.
- **Test:** `TestKnownIssueUnreportedPauseAtTheEndOfAHoldBecomesUnknown`.

One of 3,600 ranges of those runs also lacked one position that a replay of the whole had. Its cause is not known.
