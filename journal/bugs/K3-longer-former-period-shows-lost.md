# K3: a longer period of a former group turned expired footage into `lost`

- **Found by** the second record tester.
- **Symptom:** after a node with an old catalog returned, all nodes reported a moved camera's expired footage as lost.
- **Cause:** the old catalog was judged by the present period of the former group.
- **Fix:** the commit that lengthens or removes a period records how far the old one had reached.
- **Failed attempt:** saving the periods in the catalog. The rerun still failed, since the short period was also set during the absence.
- **Cost:** one more control row for each such group.
- **Test:** `TestLongerPeriodOfAFormerGroupDoesNotMakeDeletedFootageLost`.
