# Transport: cross traffic

## Problem

With a TCP upload on each modem, real agents had 80% (CUBIC) and 64% (BBR) of frames on time. The estimator counted the wait behind
foreign bytes as service time, and so yielded the link. Three probes took a standing queue for base delay, so the backfill of
separate agents filled the queue. `bondlab`'s CUBIC came close to the kernel's only after it got fast convergence and an early end of slow start.

## Decision

Keep the queue model, but let it hold only the vehicle's own bytes, served at the rate measured within packet trains. The rest of a
packet's wait is cross delay. Live data takes the share Q / (Q + cross delay) of the link, which keeps Q of its own bytes queued.

No single Q works. Against TCP a large one wins capacity. Between two agents in a shortage it wins nothing and delays both. So Q grows from 150 ms
to 1 s while the queue never drains.

## Each mechanism by itself

One mechanism off at a time, on a seed not used in tuning (`-first-seed 9 -scale 0.6`). Percent on time. Differences under one
point are noise in the TCP columns. The backlog case has a 20 s outage, and a bound of 67.8.

| removed | tuning | cubic-all | cubic-tight | bbr-all | bbr-tight | 2 separate agents | 3 with a backlog (bytes) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| nothing | | 87.7 | 73.7 | 88.4 | 84.4 | 98.5 | 65.1 (1.15) |
| detection, and so everything | `crossthreshold=9` | 84.5 | 59.0 | 70.4 | 45.3 | 95.6 | 52.5 (1.27) |
| the large Q | `bulkqueuetarget=150ms` | 85.4 | 59.9 | 90.8 | 77.4 | 98.6 | 65.0 (1.15) |
| the small Q | `crossqueuetarget=1s` | 89.5 | 84.8 | 87.8 | 94.7 | 96.3 | 63.0 (1.22) |
| spreading the load | `crossloadpenalty=0` | 88.7 | 73.3 | 83.9 | 83.4 | 98.2 | 64.4 (1.16) |
| backfill yields to cross delay | `backfillcrossdelay=1h` | 87.8 | 72.0 | 88.4 | 85.7 | 98.5 | 60.1 (1.31) |
| backfill waits for late live data | `backfillliveage=1h` | 87.6 | 71.2 | 88.0 | 82.8 | 98.5 | 64.8 (1.15) |

The six scenarios with private links changed by at most 0.01 point on two fresh seeds.

## What failed

CUBIC on every swinging modem stays below 90%. Its window holds 40-100 kB whatever the capacity, so when a modem falls to 1 Mbit/s the queue
alone takes most of the deadline, and taking more of the link lengthens it. With radio loss removed for our packets and Q up to 800 ms, the
lab still gave only 88-89%. Commit 7a32365 has several of these attempts as switches.

| attempt | result |
| --- | --- |
| Duplicate packets that approach their deadline on another path | 1 to 5 points worse: frames are late because capacity is short. |
| Reinject from slowed paths, as on private links | 0.9 point worse with BBR and with two agents. It is off under cross traffic. |
| Parity under long queues | Within 1.7 points with CUBIC; up to 9 points worse with BBR. |
| Avoid narrow or delayed paths, or weigh cross delay double | 0 to 2 points worse. |
| Stop sending live frames that cannot be on time | No change once backfill waits as well. |
| Limit the rate, or the forecast, to a multiple of the delivered share | Within noise with TCP. |
| Share = min(1, Q / cross delay) | Agents each claimed a whole idle link, and overflowed its queue: 1.20 times the bytes. |

The first detector averaged late first packets and late later packets separately. Arrival times in 5 ms steps set it off, and a collapse
of capacity was then noticed too late. It now votes once per train, and ignores waits under 15 ms.

## How much is possible beside CUBIC

A model sender puts each packet at once into the shortest modem queue, resends losses, drops the rest of a GOP above 1.4 s of queue, and has no backfill.
On `cubic-all` (first seed, `-scale 0.6`):

| sender | on time, % |
| --- | --- |
| Model that sees every queue and capacity as they are | 93.3 |
| with the capacity of 200 ms ago | 92.1 |
| with the foreign bytes that an ack could have reported by now | 87.8 |
| with both | 87.3 |
| Ours | 86.5 |
| Ours with the model's policy from the first second, and no limit on its own queue | 87.0 to 88.4 |

Most of the gap is thus the age of the feedback: news of a queue has to pass through that queue. This is one policy and not a bound.
The last row had 79-86% beside BBR, at up to 1.35 times the bytes, and was removed. Its commit is "Try sending without a queue limit beside a bulk transfer".

## Backfill after and beside an upload

After a BBR upload ended, real agents sent no backfill for up to 56 s. We guessed a collapsed rate estimate; a trace showed a good
one. A backfill packet that completes a live packet's train bypassed the pacer and was still charged, at 3% of the link, so the
pacer's next send time ran ahead by 2 s each second. Low-rate video, with its single packets, made that common.

| change | result |
| --- | --- |
| The pacer keeps at most two packets of debt, in link time, repaid at the current share | `bondlab`, 45 s of backlog: the drain took 21.3 s more than that, now 2.1 s. |
| The share returns to 1 when cross traffic is no longer detected | Under 2 s. `bbr-one-modem` drains in 4.4 s, not 6.3. |
| From a tenth of the spool, the share stays at a half or more | One 1,400 kbit/s modem beside BBR: we send 680 kbit/s, not 420. Two of 800 beside CUBIC: the drain falls only from 129 to 126 s, since late live data keeps backfill waiting. |
| From a tenth of the spool, backfill does not wait for late live data | That drain is 114 s. On time falls from 40.7% to 34.2%, of a possible 75%. Beside BBR it costs up to 1.5 points. Kept: a full spool loses footage. |

## The share that live video needs

`bbr-one-modem` had fallen to 85% on time. A trace showed Q = 150 ms holding our rate just below the video's, until the bulk transfer was recognized. Then Q = 1 s
asked for far more than the video needs, and BBR does not yield. Percent on time; `bondlab` on 2 or 3 seeds, and real agents on 10.

| design | bbr-one-modem | bbr-tight | bbr-shallow | cubic-tight | 2 separate agents | 2 real agents |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 85.3 | 87.5 | 96.1 | 74.2 | 98.2 | 95.9 |
| The queue target follows the whole cross delay, not a third | 92.1 | 89.2 | 96.0 | 72.7 | 98.1 | |
| Q grows beyond 150 ms only until the share is 1.2 times the live rate | 93.9 | 91.9 | 86.9 | 73.1 | 98.3 | 95.6 |
| The same, up to 300 ms even without a bulk transfer (commit ff7cb43) | 98.7 | 98.7 | 89.1 | 77.8 | 97.4 | 94.4 |
| The second and third rows (chosen) | 95.4 | 94.9 | 92.9 | 72.7 | 98.2 | 95.7 |

The fourth row is the best beside TCP, but two agents in a shortage both claim what they need, and real ones lost twice as much by it as the lab's.
From the third row on, the figures include [fewer copies of resends](transport-loss.md): `bbr-shallow` takes 1.66 times the bytes, not 1.89.

Backfill took 5 s to regain the link after an upload. Its share now doubles after a round trip with no cross delay, which shortens the drain by 2 s.
On a 10 s round trip, frames were resent before their durable ack could arrive. Adding the round trip to that timeout lowered the bytes from 1.84 to 1.69.

## BBR on every modem is not reliably above 80%

Real agents beside a BBR upload on each modem were 81.6% on time at 357f928, and 79.4% and 82.1% at ff7cb43.
The sender of 55d3357 gave 82.7% in one run of ten seeds, and
commit 87a701b 78.8% in another, with an emulator lag of 3.6 ms at p99. 8e56d09 gave 82.9% in its one run. The cause of the spread is not known.
