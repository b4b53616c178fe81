# N5: events were confirmed on one disk, or only in memory

- **Found by** reasoning, and shown by the record and access testers.
- **Symptom:** Confirmed alerts and the events of exports were lost with the disk of an isolated node.
- **Cause:** A request waited 250 ms for a second copy and then succeeded silently. Changes, exports and sign-in links succeeded with no
  copy, and even if a full queue had dropped their event.
- **Fix:** A change commits its events (R5). An export, an audit download or a sign-in link fails unless a disk has its event. An alert,
  bookmark or acknowledgement waits 2 s for two disks, and otherwise has the header `Fieldcam-Single-Copy`, on which the client also sends
  it to other nodes.
- **Test:** `TestMarkedEventIsAlsoSentToAnUnmarkedNode`, `TestEveryCommittedChangeOfAKilledNodeIsAudited`,
  `TestSignInLinkIsRefusedUnlessADiskHasItsEvent`, `TestRequiredViewingFailsIfTheQueueIsFull`.
- **Cost and limits:** Open: a node that reaches no other confirms events and exports on its own disk
  (`TestKnownIssueConfirmedAlertOfAnIsolatedNodeSurvivesItsDisk`). It cannot tell that it is not the last survivor, which must take alerts.
  A sign-out is never refused for its event.

**Second reader:** The argument holds for alerts, which the last survivor must accept. It does not cover exports and audit downloads:
`requireAudit` discards `Fieldcam-Single-Copy`, and could instead refuse them without a second copy, at the cost of exports from an isolated
node.

**Second fix:** Refusing every download with one copy would take exports, the audit log and sign-in links from the last survivor, whose
replay gives the same footage. They now get 503 only if the node lacks most voters on the mesh port while a quorum read proves that they
run (`TestDownloadWithOneCopyOfItsEventIsRefusedOnlyIfOtherVotersRun`). If the mesh ports of all nodes are blocked, every node refuses
them. With both ports cut the bug stays open: that node has the same inputs as one whose peers have lost power.
