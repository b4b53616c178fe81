# J10: a drain left both copies in one failure domain

- **Found by** the operations tester.
- **Symptom:** after an outage of one building and a replacement of its node, the other building had both copies, and the new node none.
- **Cause:** repair counted copies without their domains.
- **Fix:** a frame that a draining node has in another domain than all other copies lacks a copy, if a second domain can take it.
- **Rejected:** a copy of every frame that is in one domain. The first node of a new domain would receive all history and fill up.
- **Cost:** a third copy of those frames, and a longer drain.
- **Test:** `TestDrainKeepsFootageInTwoFailureDomains`.
