# U7: a drain neither ended nor failed if the other disks were full or had failed

- **Found by** the third operator tester.
- **Symptom:** `node drain` printed the same remainder for ever.
- **Cause:** The count of remaining nodes ignored their disks.
- **Fix:** A drain is stuck if some of its frames cannot reach two nodes that have them or can write them.
- **Cost:** A drain fails at once during such a fault, and must be repeated after it.
- **Test:** `TestDrainIsStuckOnlyIfAnUnwritableNodeLacksItsFootage`.
