# A backlog never shrank over a slow link

Found by the operations tester. The link was full, and no object was stored.

**Cause.** Up to 14 concurrent parts each had 30 s in total.

**Fix.** A request fails after 30 s without progress. The socket holds at most 128 KiB unsent, so that progress follows the
link.

**Tests.** `TestUploadThatMakesProgressOutlastsTheRequestTimeout`.

**Cost.** None.

**What remains.** A proxy that buffers whole requests ahead of the slow link shows no progress.
`TestKnownIssueUploadThroughABufferingProxyOutlastsTheRequestTimeout` shows it.
