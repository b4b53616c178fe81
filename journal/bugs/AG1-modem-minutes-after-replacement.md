# AG1: replacing two nodes turns minutes of contact into modem downtime

- **Found by** the tester of the client record.
- **Symptom:** After two nodes were drained and removed within 24 h, a minute that was 100% up read 3%, without `cluster_fault`.
- **Cause:** A minute is on its owner and one peer, and nothing copies it later. Every node has the service rows, so its seconds count as observed.
- **Open:** no fix was built. Copying minutes at a drain or after a disk loss is a new repair mechanism. Ignoring the service rows of removed
  nodes needs a format change, since a row names a random process ID and no node. The false minutes expire after 24 h.
- **Test:** `TestKnownIssueReplacementOfTwoNodesInTurnIsNoDowntimeOfAModem`.
