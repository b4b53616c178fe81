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
