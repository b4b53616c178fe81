# Audit of views, and the location of the log

## Views that overlap a period

Only the start of a view was recorded, so a search from a minute later missed the viewer. An end event alone fails when the node crashes.
Repeating each open view every 10 minutes would add 345,000 events a day for 2,400 feeds, and date a crash only to 10 minutes. One heartbeat
per process every 30 s adds 23,000 on 8 nodes. An interval index was not built: a view is recorded again after 6 h, so a search reads 6 h
further back on the index that it already uses.

## Location

The log was in `state_directory`, so a restore after the loss of those disks started with none. It is now in one data directory of each
node. A copy on every disk was not built, since each event would cost a sync on every spindle. The earlier log is merged event by event,
which also builds the new indexes and can be interrupted.
