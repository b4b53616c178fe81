# Saturated disks, and nodes that are too slow

## Problem

A store with a full buffer refuses frames that have already crossed the modems, and the cameras send them again. No limit started, because viewers do not wait for a disk, and so no delay or loss shows it.

The runs below used a build whose commits sleep for their size over a given rate. Each figure is one run on a busy machine. Three nodes with 200 cameras write 25 MB/s each, and 48 feeds are watched.

## Options

| option | why, or why not |
| --- | --- |
| The buffer's use as one more signal of the regulator | Not built. The regulator expects an answer to a cut within 400 ms, and a disk gives one for each commit, seconds later. It would have to find by probes a capacity that the node can measure. |
| No credit for unwatched cameras while the buffer is half full | Not built. It has no equal shares and no priority for urgent backlogs, and all cameras resume at once. |
| The node sets a budget from its own commits (chosen) | A saturated disk commits without a pause, so size over duration is its rate. An input of that rate, times the target size over the last size, gives the next commit the target size. |

Limits start only when frames are about to be refused or a commit to stall. One slow sync would otherwise cost every unwatched camera its live upload.

| all disks write 15 MB/s for 40 s, then 45 | on time, % | uplink bytes | unacknowledged frames after 40 s | ack p50/p99, s | drain, s | epoch changes |
| --- | --- | --- | --- | --- | --- | --- |
| before | 99.90 | 1.72 | 126,766 | 5.1/39.4 | 20.7 | 0 |
| the budget | 99.89 | 1.10 | 110,418 | 12.7/25.9 | 17.8 | 59 |
| + limits last while the cameras capture over 80% of the rate | 99.91 | 1.09 | 108,552 | 11.8/23.9 | 14.6 | 0 |

In the second row the limits of two disks held the third's throughput down, so its limits ended, and it was given cameras. The median acknowledgement is later than before, because every unwatched camera now uploads its oldest frames first.

The budget takes a long commit for a large one. A disk whose every commit takes over 2 s is therefore limited further and further. That is a known issue.

## One slow node

Limits keep a slow node responsive, and so can hide it while its cameras' spools fill. On separate hosts two such nodes kept their limits for 40 s beside nine that were half idle. There were three causes:

1. **A limited camera counted as idle.** It sends only backfill, and only live frames made a camera active. Idle cameras never leave a slow node.
2. **Nothing marked the node** unless its peers found it degraded. It now marks itself as over capacity, unless over a third of the nodes have limits.
3. **An empty node is fast,** so the balancing refilled it within 4 s, and it failed again. It now waits for a minute.

| case | version | drain, s | uplink bytes | epoch changes |
| --- | --- | --- | --- | --- |
| One of six hosts passes 15,000 packets a second; 300 cameras | before | over 40 | 1.08 | 70 |
| | 1 and 2 | 1.4 | 1.08 | 110 |
| The same with 20,000 | 1 and 2 | 4.5 | 1.09 | 685 |
| | 1 to 3 | 1.2 | 1.09 | 269 |
| One of four disks writes a third of its load, for 70 s | before | 14.2 | 1.27 | 1,419 |
| | the budget | 9.0 | 1.15 | 795 |
| | the budget, and 1 to 3 | 1.3 | 1.10 | 199 |

The host was degraded in those runs, so their gain is that of the first change. The second showed with one disk at two thirds of its load: its node gave 52 cameras away, and its limits ended. `narrow-ports` and `packet-limit`, where all nodes
are short, had no epoch change.

## Full reorder memory

We expected this to need a limit too. The credit in the acks already sheds in priority order. With 2 MiB for 67 cameras a node and a backlog of 10 s, watched video was 99.75% on time with 60 feeds and 99.94% with 640, and
every frame was saved. Only the alarm was missing. The collapse on nodes of 192 MiB came with a heap over its budget, nine cores of CPU time and overflowing inboxes, and limits were in force throughout. It remains.

## Frames under a stale epoch

[failover-tail.md](failover-tail.md) inferred their cause on a saturated disk. `site-loss` at a quarter of its size, with disks at about half of their load and syncs of etcd that took up to 2.5 s, had none on two seeds, and was 99.998% on time.
All disks passed their stall timeout once as the site hung, and the uplinks carried 1.33 and 1.35 times the recording. Each run counted one `false_gap_state`: a timeline
said `unavailable` while the disks were stalled. That is the documented state, but the checker knows of no disk fault. Six runs on a real disk beside 24 competing writers had none either, but that disk kept up.
