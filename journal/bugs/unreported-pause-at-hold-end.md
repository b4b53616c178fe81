# A pause at the end of a hold read `unknown` after retention

- **Found by** the storage tester's random timelines, in 2 of 4 seeds.
- **Symptom:** the last part of a held range turns from `never_captured`, or for a pause under 2 s from `saved`, to `unknown`. No frame is missing.
- **Cause, by reading:** an offline agent with a full spool keeps its space for alerts and reports no pause. The only evidence is then
  the next frame, which expires.
- **Fix:** the report waits in memory, as the frame that ends the pause does, until the camera is online or the spool has room.
  Keeping that frame on the nodes instead would break the limit of 2 s beyond a hold.
- **Test:** `TestPauseOfAnOfflineCameraWithAFullSpoolIsReportedAfterItReconnects`.
- **Limits:** each track keeps its latest 1,024 reports. A pause that an earlier release did not report still becomes `unknown`.

One of 3,600 ranges of those runs also lacked one position that a replay of the whole had. Its cause is not known.
