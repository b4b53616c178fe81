# K3: a longer period of a former group turned expired footage into `lost`

- **Found by** the second record tester.
- **Symptom:** after a node with an old catalog returned, all nodes reported a moved camera's expired footage as lost.
- **Cause:** the old catalog was judged by the present period of the former group.
- **Fix:** the catalog saves the periods, and the shorter of the saved and the present one applies.
- **Cost:** one more field in the catalog file. A period that is both shortened and lengthened during one absence is not known.
- **Test:** `TestLongerPeriodOfAFormerGroupDoesNotMakeDeletedFootageLost`.
