# Gaps of optional tracks

An export filled missing audio with silence and signed `gaps: []`, because the reader of further tracks dropped their
gaps. A replay reported only those of its lowest series.

The hard part is a camera with no microphone, whose audio timeline is `unknown` at all times.

| Option | Result |
| --- | --- |
| List every interval that is not `saved` | Rejected on paper. Every export of a silent camera would have a gap. |
| Expect audio only in incarnations that have some | Rejected on paper. It hides a run whose audio is missing as a whole. |
| Expect audio if the camera has any stored, missing or lost | Chosen. After `--no-audio`, exports list `unknown` audio until the earlier audio expires. |

`lost` and `unavailable` are listed for any camera. The exporter adds the silence that it generates where the timeline
says `saved`: pauses of over 100 ms and malformed packets.

The gaps are in the existing list and record type, with a `track`. A new record type is an error in released Go clients,
and a new query parameter is an error on released nodes. The manifest stays at version 1, so a recipient's released
`verify` still accepts it.

## Tracks and states that code ignores

The `exhaustive` linter reported 92 places in the whole module, nearly all for durations, message types and
third-party constants. It therefore applies only to the code that stores or describes footage. Array types check the tables in
`media`, and tests check the exporter, holds, repair, the console and the docs against the number of series and the list of states.
