# One controller for every shortage

## Problem

Dispatchers watch a fifth of the cameras, yet a site link at half the fleet's rate left 45% of their frames on time, and so did
narrow ports on the nodes. The cell controller saw only cameras near each other, and the shard's shedder only its own CPU.

## Decision

Measure at the receiver, so that released agents give the signal too. A congested scope's throughput is its capacity, so the
controller sets a rate in one step, and every cut brings the nodes' copies back into agreement with no leader.
docs/shortage.md has the rules. A cell queues each modem separately, so it shows no common delay and is found by a trial
(crowded-cell.md). It then has the same budget, limits and alarm.

## What failed

Figures are from `bondlab`, one seed unless stated. "A third" is 100 cameras behind 55 Mbit/s.

| first version | result | change | result |
| --- | --- | --- | --- |
| Always cut to 85% | site-congestion 90.3% on time: under heavy loss, the watched bytes that arrive understate their need | Cut deeper with more loss or delay | a third: 99.3% |
| The sender paced only new frames | a third: 99.3%, 92.7% at full rate; partly sent frames kept the link full for 2 s | Pace resends too, with a later fall to the low rate | 100%, 99.9% |
| The low rate only after the lowest limit had failed | 96.7% where watched video does not fit | Compute the share at the start | 99.5% |
| That share left watched video only its own rate | 99.28% over a 12 s onset, three seeds | 1.5 times; 2 gave 99.78% | 99.85%, for 4 points of full rate |
| Loss on one carrier counted for everything | p99 ack 14.7 s, though the other paths sufficed | Give loss to the carriers or nodes that show it | 0.7 s, as with no controller |
| Fixed delay thresholds | 12 cameras on weak private links limited 51% of the time | Thresholds rise with the usual delay; delay alone needs 16 cameras | under 8%, also with 24 |
| Any loss on a carrier | cell-edge at 0.3 scale: 70% at full rate, against 92% with no controller | It needs a queue too | never limited |
| Limits with nothing to limit | deep-drop at 0.3 scale: p99 ack 37 s against 13 | A quarter of the traffic must be limitable | never limited |
| A 2 s verdict, then gradual growth | 200 ms more on every path: p99 ack 7.0 s | 1 s, then no limit | 3.2 s; 1.5 s with no controller |
| A verdict only under 60% of the capacity | 100 ms more that outlasts a site limit, 8 of 24 cameras watched: limited to the end, p99 ack 68 s | Also after 8 s with no overflow or late feeds | 12 s |
| The usual loss was fixed under limits | 8% loss, 75 of 100 watched: p99 ack 48 s, also with that timeout | It follows loss with no queue | 11 s |
| The low rate waited 800 ms beside urgent backlogs too | One seed in ten gave them 242 kbit/s; treating them like loss changed nothing | No wait if most are urgent | At least 436 on 20 seeds |

With no controller, the case in which watched video does not fit had 39% on time and sent 1.99 times the recording. It has 99.9% and 1.20.

## Harm in the first version

A change on all paths of all cameras at once looks like a queue until a trial shows otherwise. 15% loss raised the p99 ack
delay from 1.2 s to 3.8, and an outage of 0.8 s from 1.2 s to 2.4. Skew, a tower outage and one bad link start no limit.
Over 400 ms more on every route of a mostly watched fleet gets no verdict until the base delay, which rises by 0.5 ms a second, has closed in.

## On real nodes

One run each. narrow-ports, before all but the first change above: 99.98% on time, 98.9% at full rate, port 95% used. site-congestion
before the factor 1.5: 99.5% on time with two rates. With it, on another seed: 99.88%, 100% with main video only, link 95% used.

With no shared bottleneck: 401 cameras on three modems for 45 s. The only watched one has 15% of its capacity and 20% loss.
40 have 600 ms of skew. 320 lose their tower for 10 s, and later have that skew for 10 s. One run each; ack delay, p50 / p99 ms:

| build | seed | 40 undisturbed | 40 skewed | 320 behind the tower |
| --- | --- | --- | --- | --- |
| 8e56d09 | 8101 | 643 / 1,004 | 680 / 1,673 | 767 / 19,628 |
| 26e0471 | 8101 | 777 / 1,207 | 851 / 2,024 | 925 / 19,710 |
| 8e56d09 | 8102 | 655 / 991 | 681 / 1,534 | 762 / 18,809 |
| 8ddc592 | 8102 | 773 / 1,193 | 844 / 1,836 | 927 / 18,743 |
| 8ddc592 without the controller | 8102 | 785 / 1,183 | 852 / 1,824 | 925 / 18,727 |

The controller sets no limit during capture. The median frame is still saved 120 to 170 ms later than in 8e56d09, with or
without it, which is about the wait for a 240 ms extent. On both seeds it reported a false shortage for about 3 s once all
cameras had stopped capturing; the cause is not traced. On seed 8102 the slowest skewed frame took 9.4 s, against 3.1 without it.

## Fewer false starts

At 30 ms, limits also started in a crowded cell, under simulator lag, after a paused node resumed and when cameras stopped.
Watched video absorbs far more, so the start now has its own thresholds. The moving average of the usual delay is gone.
`bondlab`, 100 cameras, one to four seeds; figures are the p99 ack delay or the share on time.

| change | case | before | after |
| --- | --- | --- | --- |
| 90 ms is harmless | 60 ms more on all routes | 2.7 s | 0.9 s, no limit |
| 10% loss with no queue is harmless | 8% loss, most cameras watched | 3.7 s | 0.8 s, no limit |
| Unequal delays do not count; 16 samples | Another carrier beside a crowded cell, 13 shapes | up to 5.9 s | at most 0.6 s |
| Delay must grow | 200 ms more on all routes, most watched; a fifth watched | 3.4 s; 3.3 s | 1.7 s; 2.9 s (1.6 with no controller) |
| All of these | A site link with a 2 s queue | 99.9% | 99.5% |
| | With a 1 s queue, and watched video does not fit | 96.6% | 95.8% |

The last two rows are the price. With the default 50 ms queue nothing was lost. What failed:

- **The higher thresholds under limits too.** Probes built long queues: 99.2% behind the 2 s queue.
- **A verdict on any delay that is steady for 1 s.** We assumed that a queue must grow or drain. Senders' windows hold it still where
  watched video barely fits: 90% on time, and 78% on one seed. A full scope now waits 5 s.
- **A late update as the sign of a lack of CPU.** A paused process is late too. A starved one is late in the wait for its shards.

600 ms more on all routes still starts limits until the verdict (p99 ack 7.6 s against 5.1). Stalls of 0.7 s every 3 s
on two nodes of three still count as a shortage of one node.

The alarm used to count 3 s from the first congestion to the latest. On real nodes two such stalls reached that, and
600 ms on all routes came to 2.6 s. It now leaves out intervals under 60% of the capacity, and a congestion that awaits its verdict.
Three stalls on a busy host still came to 3.4 s, so the alarm needs 5 s.

## Faults that only real processes showed

- With the higher thresholds, `overload.sh` fell to 86% on a busy host. Updates took 600-900 ms, nearly all of it waiting for one shard's
  mutex after another, so two updates made a verdict. Rates were wrong by up to twice, since each shard had another interval.
  The shards are now read at once, each with its own interval, and the wait is evidence. Updates then took 200-400 ms.
- At the lowest limit a camera is often silent for a second. It then had no path, was in no scope, and lost its limit: 400 of 1,600 cameras.
- Loss falls by a fifth as senders back off. That counted as a draining queue, and delayed two nodes of three by 400 ms.

With no shared bottleneck (201 cameras as above, seed 8201, one run each), no limit was set, also when capture stopped. Ack delay, p50 / p99 ms:

| build | 40 undisturbed | 40 skewed | 120 behind the tower |
| --- | --- | --- | --- |
| 8e56d09 | 650 / 1,057 | 673 / 1,476 | 770 / 19,055 |
| c4c7994 | 626 / 1,144 | 667 / 1,607 | 802 / 18,973 |

## A lack of CPU

`overload.sh BINARY 2 --scale 1.6`, percent on time, one run per figure. Each row of the VM column is another VM, and their speed varies.

| build | busy host | 32-core VM: own seed, seed 5151 |
| --- | --- | --- |
| 9149ed1 | 98.5 | 78.2, 93.5 |
| No verdict and the lowest limit while CPU is short; no rise of the limit in a congestion | 99.78 (27 s) | |
| An earlier start, and the mean throughput as the capacity in place of the highest | 99.60 | 97.1, 99.97 |

357f928 had 99.89% (27 s) on the host. Between the last two VM runs it had 31%, with 6,030 epoch changes, a peak RSS of 28 GiB and
violations; overload.md has the cause. These builds met the target of 99.9% only sometimes. In the traced VM runs the limit was at its lowest for most of the
overload, so the watched cameras and their feeds alone fill two slow cores. On one core, earlier builds had 99.999% with 700 cameras and 80% with 1,000.
