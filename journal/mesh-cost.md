# The mesh's cost, and 20 nodes

## Problem

A mesh byte was copied five times in user space, and 2,000 cameras cost 2.25 times as much on 20 nodes as on three. The
goal is 1.25. With 1,000 cameras on 20 nodes, `perf` gave these millicores, of 5,460:

| cause | before | with Noise, and the control lane in the tick | the same on 3 nodes |
| --- | --- | --- | --- |
| Go scheduler and the loop's sleep | 730 | 420 | 50 |
| mesh reads in the kernel, over half of it for TCP's acks | 410 | 370 | 40 |
| writes of the data lanes in the kernel | 320 | 320 | 60 |
| sending and decoding heartbeats | 230 | 130 | |
| HTTP/2 calls between all pairs: statuses, inventories, audit log | 430 | 340 | |
| total | 5,460 | 4,770 | 2,080 |

## Design

- **Noise transport messages replace TLS records** (docs/protocol.md). `Send` encrypts a part of 1 KiB or more from the
  caller's memory into the chunk that the kernel reads. The reader decrypts from the receive buffer into the message's final
  memory. Noise specifies only AES-256, which costs 15% more per byte than the AES-128 that TLS chose.
- **The control lane is read in the tick,** ahead of unfinished work. Ownership messages wait in a queue for the coordinator.
  A node whose loop is blocked now acts as a paused one, which replaced a separate timeout.
- **Shards** number half the cores, with 512 MiB each: 2 instead of 10 in `quarter-county`.
- **The loop yields before it sleeps,** so the runtime does not preempt it. The coordinator and the read pacer wake only with work.
- **Profile-guided optimization,** with the profile of one node in `quarter-county` on another seed. It was [removed](county-cost.md).

## Each change by itself

Twenty nodes with five cameras, under `perf`. The five clusters ran at once, so that they shared the host's noise.

| change, each added to the one above | cores | context switches a second |
| --- | --- | --- |
| start | 2.30 | 43,300 |
| control lane in the tick, with Noise | 1.94 | 31,900 |
| 2 shards in place of 4 | 1.91 | 31,800 |
| yield | 1.83 | 30,200 |
| coordinator's timer at 100 ms in place of 10 | 1.68 | 24,800 |

The last cluster's samples add up to only 0.86 cores. A context switch costs about 28 µs here, and a profile shows little of it.
The read pacer's timer was not measured apart.

`BenchmarkSendFrames`, CPU of both nodes per frame of 6,250 bytes: 12.1, 11.2 and 11.3 µs before, and 9.9, 9.9 and 9.9 with Noise.
The new code also needs fewer ticks there, which is a part of that gain. Encrypting an extent of seven cold frames takes 24-29 µs, and 20-21
with a prefetch of each next payload.

Cores in `quarter-county`, alternating on a busy host. Its noise is as large as each of these changes. We had expected 4% from Noise
and as much from the compiler's profile, and neither shows more than 2%.

| variant | 10 s, before payloads were reused | 6 s, afterwards |
| --- | --- | --- |
| Noise, 2 shards | 2.15, 2.53 | 2.12, 2.08, 2.07 |
| TLS records through the new queue | 2.08, 2.22 | 2.11, 2.15, 2.14 |
| 10 shards | 2.33, 2.17 | |
| profile-guided optimization | 2.17, 2.22 | 2.08, 2.04, 2.12 |

## Together

Cores in 6 s of `quarter-county --scale 2`, alternating on one virtual machine. "After" includes [frame-cost.md](frame-cost.md) and the
profile-guided optimization. **Both costs fell by over a fifth, and their ratio is 1.9 as before: the goal is missed.** The 2.25 came
from a busy host.

| | before | after |
| --- | --- | --- |
| 20 nodes | 8.83, 8.54, 10.13 | 6.79, 6.97, 6.60, 7.94 |
| 3 nodes | 4.62 | 3.50, 3.62, 3.69 |

The host took 0.6 and 1.9 cores in the last runs on 20 nodes. Runs of 1,000 cameras on this machine are left out: they took 2.4 to 3.6 cores,
for a reason that we did not find.

## Why 1.25 is out of reach

On 20 nodes the urgent lanes carry about 85,000 messages a second in 95,000 pairs of tick and peer, so most messages need a
write and a read of their own. On three nodes they share 1,500 writes. Twenty C processes that make only these system calls, with no
encryption or other work, take 1.10 cores. The goal allows less than that for everything that 17 more nodes do.
Only a longer tick, which delays watched video, or viewers that connect to each camera's owner would remove those writes.
One run with a tick of 8 ms took 1.16 times the simulator's CPU, against 1.20-1.25 with 4 ms.

## What lost

Single runs of 2,000 cameras on 20 nodes, on a virtual machine whose host took 0 to 4 cores. The unchanged build cost 7.6 to
9.5 cores, so the table divides the nodes' CPU by the simulator's.

| design | nodes / simulator | in the C model, cores | why it is not used |
| --- | --- | --- | --- |
| unchanged, three runs | 1.51, 1.45, 1.45 | 1.10 | |
| four replica partners (d9cca19) | 1.43 | 0.90 | A takeover would add a quarter to four nodes' cameras, instead of 5% to each. |
| control messages on the urgent lane | 1.42 | | Heartbeats would wait behind video on a narrow port. |
| `TCP_QUICKACK` off before each read | 1.48 | | No gain. |
| one connection per lane for both directions | | 0.93; 1.02 at a segment size of 1,460 | 1-2%, and only one end could replace a dead connection. |
| Cubic or Reno in place of BBR | | 1.09 | No gain. |

## Not built

| idea | estimated gain | reason |
| --- | --- | --- |
| A replica serves its viewers from its own frames | 2% on 3 nodes, under 1% on 8 | It needs a second route into the fan-out cache, with a fallback. |
| A faster owner search | under 1% of a run on 20 nodes | Relaying there ends 10 s after a camera connects. |
| Pushing audit events to few peers at first | 2% on 20 nodes | We guessed 500 pushes a second and counted about 100, beside 190 calls each for statuses and inventories. |
| A larger `GOGC` | 1% | The heap was at its limit on 3 nodes. Payloads are now [reused](frame-cost.md). |
