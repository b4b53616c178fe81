# Names that look equal were different cameras

Found by the connectors tester, with joiners, variation selectors and blank letters.

**Cause.** The key of a name folded only case and white space.

**Fix.** The key drops ignorable characters and takes blank letters for spaces. The stored name keeps them. Groups are unchanged, because rules and accounts store their folded names.

**Tests.** `TestNamesThatDifferInInvisibleCharactersHaveOneKey`.

**Cost.** Of two such cameras from an earlier release, the older appears as `NAME (camera ID)`.
