# Takeovers among nodes that are all slow

## Problem

With three nodes and 27 agents on two cores, and no fault, owners changed 35 to 120 times in 30 s, and viewers lost frames. The logs showed promises with no suspicion before them. A debug line at each
promise gave two causes:

- A watched camera was taken over at the first late heartbeat. Only unwatched cameras had damping. Under saturation every node is late in turn, and the agent's word confirms it.
- One of three equally starved nodes was marked as degraded, and gave its cameras away. The rule against shedding onto busy nodes read the CPU utilization, which was 3%: other processes had the cores.

The first cause also used up a watched camera's epochs in 75-115 days on hosts that all stall.

## Options

| option | result |
| --- | --- |
| Always wait 500 ms | On `BenchmarkFaultTail/stalling-hosts` the weak cameras' mean peak age rose from 761 to 844 ms. A steady successor is worth moving to at once. |
| Wait 500 ms whenever the successor has paused at all | 770 ms: no gain. |
| Wait in proportion to the pauses of the steadier of the two (chosen) | It needs no history of suspicions, and is zero beside a steady node. With only the pauses above 250 ms counted, the onset of saturation still moved cameras, at 160-380 ms of pauses. It is 100 ms now. |
| Learn each peer's usual silence | Not built. It starts only after the first false takeover, and says nothing about the successor. |
| A budget of changes for each camera (chosen, for the epochs) | Pauses alone bound no rate: by calculation, hosts that stall 3-10% of the time would still use the epochs in a year. A first budget of 4 in 15 minutes slowed the fifth real takeover of a short storm. It is 32 in an hour. |
| No hand-over to a node that pauses half as much (chosen) | On one core, with the first rule alone, most of 98 promises were such hand-overs. With both rules there were 37. |

On two cores the same load then had 5, 11 and 13 promises and lost no frame, in three runs on a shared machine. Those counts include the balancing after the start. On one core the agents starve, and frames are still lost.

The budget limits stalls of up to 600 ms to about 36 takeovers an hour, and so to 54 epochs. `TestEpochsLastForYearsIfEveryOwnerFallsSilent` checks five years. A real failure of such a camera's owner costs 500 ms more.

In the deterministic simulation, with all of 3 or 9 hosts stalling for 10-35% of the time, 16 watched cameras used 2-30 epochs in the first five minutes and 0-6 in the next five. Before, they used 128-195.
