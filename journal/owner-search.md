# Finding the owner behind a load balancer

## Problem

Behind a load balancer a path lands on its camera's owner once in N. The rest is relayed: two more AES passes and
eight more copies for two thirds of all bytes on 3 nodes, and for 95% on 20. Where nodes have addresses of their own,
avoiding that had saved 490 of 3,500 µs per camera-second.

## Design

A balancer hashes the source port, so the agent can draw again. It sends a 12-byte query from new ports until the
owner replies. No edge relays a query, so the edges need no state and the reply needs no field.

- The query is outside the packet numbers. A data packet with a "do not relay" flag would have counted as a loss.
- The reply is not authenticated. It only starts the existing trial, in which an acked probe moves the path.
- The search repeats every 10 s instead of reacting to rebinds, since the agent cannot see a NAT change its port.
- Watched cameras move too. The earlier trial spared them because the owner's address might be unreachable.

## Measurements

[extents.md](extents.md) has the gain in CPU: 170 µs per camera-second on 3 nodes, and 2 ms of median delay. We had
expected the 490. Extents had already removed some of the same wake-ups.

All paths of a camera now fail with its owner, and must find another port before they can hear a Reset. In exchange, a
failed node no longer carries paths of other cameras. `bondlab`, with 1,200 watched body cameras whose owner hangs:

| paths land | peak picture age, p50 / p99, ms |
| --- | --- |
| on any of 8 nodes | 645 / 1,418 |
| all on the owner | 656 / 1,388 |

With 4,000 cameras on real nodes, the next session began 464 / 573 ms (p50 / p90) after the owner hung, and 446 / 507 ms
after the replica did, which needs no new port.

The cost is source ports: about one per node for each path and session. Each stays open for 20 s on the agent, and for
as long as the carrier's NAT and the balancer keep a flow.
