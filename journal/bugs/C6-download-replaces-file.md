# C6: a download replaced a file

**Found by** the clients tester.

**How it showed.** Two overlapping exports with one default name both exited 0, and one archive was gone.

**Cause.** The name was checked before the download, and `rename` replaces.

**Fix.** The file is published with a hard link, which fails if the name exists. On file systems without links, an exclusive create reserves the name just before the rename.

**Test.** `TestDownloadKeepsAFileThatAppearedMeanwhile`.

**Cost.** None.
