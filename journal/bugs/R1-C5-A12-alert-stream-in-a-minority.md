# R1, C5, A12: an alert stream sent heartbeats but no alerts

- **Found by** the record, clients and access testers.
- **Symptom:** With five nodes split 3 | 2, streams on the minority showed none of the majority's alerts. With one link cut, alerts were up
  to 10 s late.
- **Cause:** A stream ended only on a node with no peer at all. The audit log relayed other nodes' events every 10 s.
- **Fix:** A node marks its responses and stream lines if it has no control quorum, or if its mesh reaches no majority of the voters,
  directly or through a peer. The Go client leaves a marked stream once another node is unmarked. A reader that does not declare that it
  reads the mark gets one line per connection, so earlier programs move on and the survivors of a real failure still get alerts. The audit
  log relays on receipt.
- **Test:** `TestMinorityOfTwoNodes`. No test cuts only one of the two ports.
- **Cost and limits:** A new header and field. Earlier readers reconnect twice a second while there is no quorum.
