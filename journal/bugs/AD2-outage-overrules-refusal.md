# AD2: one node that could not reach the store made repair trust a refused bucket

- **Found by** the tester of the storage fixes, in the fix of [U2](U2-repair-trusts-refused-bucket.md).
- **Symptom:** Two disk replacements left no local copy, with repair reported complete.
- **Cause:** Any node that did not refuse the bucket counted as accepting it.
- **Fix:** Only a node without an error overrules a refusal.
- **Cost:** None.
- **Test:** `TestNodeWithAnOutageOfTheStoreDoesNotOverruleARefusal`.
