# C11: `verify` accepted archives that extract to other files

**Found by** the clients tester.

**How it showed.** Unicode Path fields swapped two videos, and an unlisted local entry replaced the report. `verify` exited 0.

**Cause.** It read only the names in the central directory. Other programs use extra fields or local headers.

**Fix.** The local entries, the central directory and the end record must cover the file exactly, and agree. Only extra fields for sizes, times and owners pass. The same class has two more members, which are also refused: data after the end of a deflate stream, and an entry marked as a symbolic link.

**Test.** `TestVerifyRefusesAnArchiveThatExtractorsReadDifferently` and `FuzzVerifyArchive`.

**Cost.** An export that was packed again with comments or unusual fields must be extracted before it verifies. The message says so.
