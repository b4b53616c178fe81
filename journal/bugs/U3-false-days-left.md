# U3: one recording node gave "The disks will be full in 0.0 h"

- **Found by** the third operator tester.
- **Symptom:** The alarm asked for storage while 92 GB were free.
- **Cause:** No footage fits in two copies on one node, so the capacity was zero.
- **Fix:** There is no estimate with fewer than two recording nodes. `not_saving` describes that state.
- **Cost:** None.
- **Test:** `TestOneRecordingNodeHasNoEstimateOfTheDaysLeft`.
