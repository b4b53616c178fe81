# F12: the drain of a node that had become voter-only returned at once

- **Found by** the operator tester.
- **Symptom:** footage had one copy elsewhere after the drain.
- **Cause:** the command, the API and the monitor assumed that such a node holds nothing.
- **Fix:** the monitor asks every node. One that only votes and has footage is treated as draining, and serves replays.
- **Cost:** one more request per round and voter-only node.
- **Test:** `TestFootageOfANodeThatBecameVoterOnlyIsMoved`.
