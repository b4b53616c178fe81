# The TLS fallback

## Problem

On a network that passes only HTTPS, an agent never connected.

## Design

A WebSocket carries the unchanged datagrams. On the node it is one more source address: its endpoint has a local address
in the discard-only prefix 100::/64, with the connection's ID. The shards, the relay and the reply routes needed no change.

| question | choice | reason |
| --- | --- | --- |
| Who reads the connection? | Two goroutines, not the event loop. | The loop would round arrival times to 4 ms, and they are the input of the capacity estimate. Few cameras use the fallback. |
| When is it authenticated? | At the first Data packet that an owner sends to it. | The edge cannot decrypt. An owner moves a reply route only for an authentic, new packet, so no new message was needed. |
| Is the certificate checked? | No. | Noise authenticates both ends. A check would fail for the cluster's own authority behind a balancer, and for every inspecting proxy. |
| One connection for each node or each port? | Each port. | Behind one balancer address, only a new connection can leave a hung node. |
| A standby connection to a second node? | None. | It would save three round trips when a node hangs. The peak picture age is already under 1.5 s without it. |

TCP repairs a loss while all later packets wait. With the timers of UDP, each such wait would stall the path, queue copies behind the
originals, and open five connections to other nodes. A path over TLS therefore adds 200 ms and a round trip to its timers.

## Measurements

`go test ./test/networks -run - -bench . -benchtime 1x` runs six real agents on emulated links of 5 Mbit/s, with a round
trip of 80 ms and 1% loss in each direction. [networks.md](../docs/networks.md#measured-figures) has the current figures.

The congestion control decides the result. With one modem and 1.35 Mbit/s of video, in two runs on a busy machine:

| transport | on time, % | delay p50 / p99, ms |
| --- | --- | --- |
| UDP | 100 | 106-109 / 210-224 |
| TLS with BBR | 100 | 110-112 / 270-276 |
| TLS with CUBIC | 88.8-92.1 | 461-576 / 1,589-1,681 |

CUBIC's rate at this loss and round trip is about 1.8 Mbit/s by the Mathis formula, which leaves nothing for keyframes. With 1.5 Mbit/s it falls to 70%. The agent
asks for BBR on its socket. An unprivileged process may choose only among the allowed algorithms, so the packaged services allow BBR
before they start. CAP_NET_ADMIN would have done the same with far more privilege. Striping one path over several CUBIC connections
would need no privilege, but each loss would then reorder the path by a round trip. That was not tried.

Behind a tunnel that drops packets over 1,400 bytes without an ICMP error, the first version had no video at all. The agent now
limits the segment size to an MTU of 1,280, which also binds the node.

The search for UDP first backed off to 8 s, and a modem took up to 8.4 s to return. With three queries every 3 s it usually takes
under 2.4 s, for 0.3 kbit/s.

We had expected the capacity estimate to need a model of head-of-line blocking. It did not: the gap and the burst after it cancel in the average.
