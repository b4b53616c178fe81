# W4: a paused node blocked a dialog for 60 s and a replay for 17 s

- **Found by** a browser tester.
- **Symptom:** With the page's node paused, Bookmark and Hold blocked the wall. After a seek the tile stalled.
- **Cause:** A change went to one node with a long timeout. A replay failed over only until its response started, and then waited for its 15
  s timeout.
- **Fix:** A bookmark is idempotent and moves on. Another change goes to a node that has just answered a read, and Hold can be closed. After
  1 s without data a replay races that read over the nodes, and is repeated if another node wins.
- **Test:** "Bookmark and Hold pass a node that stops answering" in `test/browser/failover.test.js`; "a replay leaves a node that stops in
  the middle of a response" in `test/browser/display.test.js`.
- **Cost and limits:** One small request for each second in which a replay response is silent.
