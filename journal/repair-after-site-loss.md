# Repair after the loss of a site

## Problem

A site's loss leaves two thirds of all footage with one copy. Thirty seconds later every surviving node starts to send at 64 MiB/s, over the one link that now carries all
live video between the remaining sites. The copies then need half as much space again as the survivors have used, while new video fills them half as fast again.

## The link

The scenario has 6 nodes in 3 sites, 20 ms and 130 Mbit/s apart, with 100 cameras of 800 kbit/s and 40 feeds. A site dies for good after 41 s, which leaves 208 MB to copy. Each row is one
run on a busy shared machine. The copying time excludes the repair delay.

| rate control | live delay p99, ms | ack p99, ms | copying, s |
| --- | --- | --- | --- |
| none | 737 | 9,789 | 15 |
| halve on the longest heartbeat delay of 200 ms, grow by 1/8 | 274 | 1,087 | 81 |
| halve on the shortest, grow by 1/8 | 331 | 2,116 | 30 |
| halve on the shortest, grow by 1/16 (chosen) | 312 | 1,078 | 30 |

The signal is the heartbeats' round trip to the target above its minimum, which crosses the same queue and costs nothing. The threshold of 10 ms is below those of the shortage controller, so
repair yields before any camera is slowed. The longest delay was a wrong guess: a keyframe or a late thread halved the rate, which stayed near its floor even after the cameras had stopped.
The bytes are paced frame by frame. A limit on chunks of 8 MiB would leave each one to fill the queue.

Nodes without domains, and targets in the same domain, are not paced.

## Space

Nobody knows when a site returns, so the reserve is a fixed horizon: 36 hours of the target's mean intake, which is a day at its new rate. It takes no credit for expiry.

A strict reserve would mean that a cluster with less than that free repairs nothing, not even the last minutes. Copies may therefore always take a quarter of the free space, and they take
the newest footage. Held footage is exempt. A drain of the lost nodes says that they will not return, and lifts the limit.

The rule applies to a domain with several nodes in the subcluster. Three nodes in three racks repair a lost node as before.

A hold covers part of a span that can be days long. Seeking its borders would cost two disk reads for each camera in each pass. They are prorated from the times instead. The
next comparison has the exact times of what was copied, so any error is corrected in the next pass.

## Spreading

bugs/J10-drain-leaves-one-domain.md rejected a third copy of all footage that is in one domain, because the first node of a new domain would fill up. Completeness by domain needs those
copies, and the same reserve now bounds them. They come last, and do not count as under-replicated.
