# The slowest feeds after a fault

## Problem

`noisy-hosts` had 99.93-99.97% of its frames on time, against 99.98%. The p99 of the peak picture age was at its limit in `site-loss`, `far-sites` and `repeated-stalls`. A few cameras decide each of these
figures, so whole runs cannot compare variants.

`BenchmarkFaultTail` runs the real agent, coordinator and stall meter on the simulator's link models, in virtual time. It keeps the weakest tenth of the dash cameras, which have nearly all late frames. We read packet
traces of the worst ones.

## Causes

Figures are the mean peak age in ms with that one change left out, on `stalling-hosts` with 64 seeds. With all of them it was 700. Differences under 8 ms are noise.

| cause | change | without it |
| --- | --- | --- |
| After a change of replica the agent got the new addresses only with a notice, every 10 s. Its port to the successor led to the former one. | The notice of the epoch has them. | 721 |
| The search for that port then waited 1 s. | It starts at once. | 710 |
| A new session took the last one's modem queue for base delay, and filled the queue further, once to 1.8 s. | It inherits the base delay. | 709 |
| A hand-over took a camera that was 400 ms behind to 1,000 ms. | It waits until the camera has caught up. | 709 |
| The allowance for a stalling owner's late acks delayed repairs under the next owner. | A session resets it. | 703 |
| A session ended with its epoch if the agent's first status was still behind live video. | The Welcome counts as that status. | 702 |
| A path's move to the owner's port waited for the next regular probe. | The probe is due at once. | 701 |

Together they took the mean from 769 to about 700 ms, and the late frames of a weak camera from 2.7 to 1.3. Giving a steady replica to a camera whose owner has only begun to pause then took the mean from 704 to 683 ms, over 48 seeds.

Other faults had their own causes:

| fault | cause | result |
| --- | --- | --- |
| A site is cut off | The former owner answered its successor's session with a Reset, which made the agent handshake again. | Late frames of a weak camera fell from 0.54 to 0.49, which is within the noise. The trace no longer has the second handshake. |
| Two of three nodes stall | After they resumed, the third waited for their next heartbeat tick. | Pictures arrived 54-66 ms after the pause in one run, and 16-50 ms in the next. |
| The same, repeatedly | The slowest feeds were all in the third stall: the first two had lengthened the repair of lost packets by 400 ms. That allowance now applies only while no ack comes. | The p99 in `BenchmarkTakeover/no-majority` fell from 1,032-1,168 ms to 1,022-1,030, by role. Paths with cross traffic keep the old rule, because the new one cost separate agents on shared modems bytes. |
| Two members hang | The first node to suspect both committed at once, since its peers still listed them. The seal timeout then started again. | 3 of 12 seeds had no session after 1.4 s, and none now. This was the unexplained 2.1 s. |
| A gateway's backlog under a small memory limit | Live frames in flight took backfill's share just as the invited frames arrived, so all were refused, each time. | The two failing seeds among about 2,600 pass. |

## What gained nothing

| attempt | mean peak, ms |
| --- | --- |
| The queue model continues into the next session | 700 with it, 697 without |
| The status goes before live video | 700, 692 |
| Owner queries go to an address that the agent's list lacks | 700, 698 |
| A Hello always waits at the successor | 712, 709 |
| No rate samples until the base delay is confirmed | 702, 700 |
| Hand-over with no minimum age of the epoch | 796, 761 |
| Hand-over from an owner that has only begun to pause | 697, 683 |

## What remains

The worst feeds of `site-loss` and `far-sites` wait for their links. In the traced runs most had no change of owner at their peak, or were already 1 s behind at the fault. On `BenchmarkFaultTail` with all cameras, 0.4% exceed 1 s with no
fault at all, and 0.8-1.0% when a site hangs. So a p99 of 1,000 ms depends on which cameras are popular. A takeover costs their links about 300 ms, of which a session that continued on the successor could save 75.

On a disk that wrote half of what `site-loss` needs, the stores refused 1.25 million frames that had already crossed the modems and the sites, and the agents sent them again. That explains a traffic ratio of 1.94. The remedy is to make
a full store buffer a signal of the shortage controller. It is not built.

## An epoch that had not started

That run also delivered or acknowledged nine frames under a stale epoch. It kept no examples, so the cause is inferred. A member labeled the frames that it passed on with the newest epoch that it knew. With a slow etcd one member can know a commit long before the other
two, which rightly go on serving. A viewer then saw the new epoch first, and another got later frames under the old one.

The simulation did not check the epoch of a delivery against the epochs that had started. With that check, 4 of 400 member seeds failed. Frames now keep the epoch of their acceptance between nodes. One of about 2,600 gateway seeds then found the
same fault in the history of a promoted member. This may also have been the cause of the nine frames on 60 hosts.

## Whole runs

At commit 6a8705ae on a quiet machine of 32 cores, one run each:

| scenario | seeds | result |
| --- | --- | --- |
| `noisy-hosts` | 41, 8101, 8102 | 100, **99.906** and 99.991% on time. Every other target was met. The miss was not traced. |
| `site-loss` | 44, 8101 | Peak age p99 922 and **1,002** ms. |
| `site-loss` on ext4 | 44 | Every target was met, with no violation. That disk kept up, so the run does not confirm the cause of the stale frames. |

On a busy machine `far-sites` missed one target on each of its seeds 45, 8101 and 8102: a p99 of 1,083 ms, 99.983% on time, and a p99 of 1,056 ms. `degraded-node` had one picture of 1,612 ms in seed 8102, which was not traced.
