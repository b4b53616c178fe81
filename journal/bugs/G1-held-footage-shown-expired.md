# G1: held, intact footage was reported as expired

- **Found by** the core tester.
- **Symptom:** the incident log, position tracks and timeline gaps read `expired` if the hold also named a camera with a shorter
  period, or had replaced an earlier hold.
- **Cause:** a hold stored one `IntactFrom`, the maximum over its cameras, and ignored what earlier holds had kept.
- **Fix:** it also stores the intact times of each camera that has more. Earlier holds and the periods of former groups count.
- **Cost:** about 100 bytes for each such range. Holds that an earlier release placed, and cameras beyond 20,000 ranges, keep the one time.
- **Test:** `TestHeldFootageStaysIntactBesideExpiredFootageOfTheSameHold`.
