# Withheld footage stopped later backfill

**Found.** The vehicle tester left 1,000,000 withheld frames in a spool. A later outage was never backfilled, and `--upload-only` hung.

**Cause.** The sender skipped 256 unsendable frames a poll, and requeued all of them every 10 s.

**Fix.** The core names the whole unsendable range, and the sender forgets it. Once a frame is withheld for its run's key, the rest of that
run is withheld without being read.

**Test.** `TestWithheldFootageDoesNotDelayLaterBackfill`.

**Cost and limits.** None.
