# Transport: round trips of many seconds

## Problem

A bloated modem queue can add seconds of delay. A silent path rotates its source ports, and a port closed 2 s after its last use, so
later replies were lost. The records of 128 probes covered 7 s, after which an ack matched nothing.

## Changes

| change | gain in `bondlab` |
| --- | --- |
| Ports and probe records last 20 s | Paths work at a 10 s round trip. |
| A GOP is skipped 2 s after the next keyframe even if all of it was sent | At 7 s: 2.52 to 1.29 times the bytes, and a drain of 17 s instead of 177. One lost packet had held back every later frame until the receiver dropped them. |
| 4,096 packets in flight per path instead of 1,024 | A real agent with one modem and 7 s of uplink delay had carried less than its 1.5 Mbit/s. In the lab its backlog now drains. |
| Timers grow by half of the round trip beyond 400 ms | Downloads on every modem: 98.3% to 98.9% on time. At 2.6 s: 48% to 51%. |
| The load spreads over such paths | Downloads: 98.9% to 99.3%. Six times the weight cost 4 points at 2.6 s. |
| Jitter counts toward the time of a resend, so parity starts sooner | 600 ms of jitter: 71.2% to 74.8%, for 1.28 times the bytes instead of 1.19. |
| Slow probes on a modem that queued the last outage's probes | Rural traces: 97.58% to 97.65%. |

Twice the parity, or blocks of half the length, made the 2.6 s case worse (48% and 41%, from 51%).

## A fault that the longer records exposed

`shared-vehicle` fell from 66.1% to 64.7%. The first ack after an outage can repeat arrivals from before it. That ended the path's down state,
so the outage's probes then counted as loss, and the modem stayed unused for seconds. With 128 records this had needed an outage under 7 s.
Packets sent before a path came up no longer count: 66.3%. The first guess, a pessimistic queue prediction for down paths, changed nothing.
