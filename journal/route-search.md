# One search for a working route

## Problem

Five separate rules chose how a modem reached a node: the port selected the node, the same port selected among a name's
addresses, a send error moved to the next address, a missing IPv4 address selected NAT64, and the mark was fixed. Each
worked alone. On emulated networks their combinations left working routes untried:

| network | result before | cause |
| --- | --- | --- |
| A captive portal replaces resolv.conf | The healthy modem's video stopped after a minute. | A lookup replaced an address that worked. |
| The A query fails for 3 s, and AAAA succeeds | Video 57 s late. | A partial answer counted as the whole answer. |
| A name server without DNS64 answers first | No video on an IPv6-only modem. | The first answer won. |
| Two names, and IPv6 drops silently | One node was often never tried. | Node and address both followed the port number, so only half of the pairs occurred. |
| Marked packets vanish | No video. | Nothing tried without the mark. |
| The default route is in a table for the source address | No video and no error. | The kernel's IPv4 lookup had no source address, and assumed that the node was on the link. |

## Options

1. **Give each new source port the next candidate.** This needs no new message. A path replaces a port every 0.2 to 5 s, so
   six nodes with two addresses and two marks would take over a minute, by calculation. Routes that do not work would also sit in the rotation
   that ends every ordinary outage and failover, and slow those down. Not built.
2. **Rotate the candidates under one port, datagram by datagram.** This is fast, but an ack then does not say which route
   carried the packet, least of all which mark. Not built.
3. **A 12-byte query on every candidate, from one socket, beside the unchanged port rotation.** The source address and the
   mark are control messages of each datagram, so a round needs no new port. Chosen. The rotation always uses the class
   that worked last, so an outage or a failover runs as before, and the simulations need no sockets.

The reply is only a hint. A working path moves when a probe on the new route is acknowledged. A probe alone would not do
for the return to UDP: behind a firewall that drops only the replies, its ack arrives over TLS, and the path would move to a
route that is dead in one direction.

All six networks now give video within 0.2 to 0.5 s of the agent's start, or keep it without a gap. With only one node
reachable, over IPv4, seven starts took at most 2.1 s, of which 1 s is the owner's wait for the previous run. The old agent took up to
12.7 s on the easier control network.

## What went wrong on the way

- **A firewall that passes the first packets of each flow** answers every query and completes every handshake, so the path
  was never silent for long. The first version counted unanswered rounds, and never reached TLS in 60 s: the query's port
  was closed and reopened, which made it a new flow. Now a class in which the path does not settle is skipped after 5 s.
- **"Settled" first meant not stalled for 1 s.** Under CPU load, or at a round trip of 600 ms, a dead flow takes longer
  than that to stall, so the search ended and began again for ever. It now needs the ack of a packet that was sent after that second.
- **That timeout would have sent a whole fleet to TLS** ten seconds into a loss of quorum. A reply therefore says whether the
  node can serve the camera. In a minute without a quorum, an agent now opens no connection.
- **At a round trip of 600 ms, no connection lived long enough.** Each round opened three more, which closed the older
  ones, and the next replies over UDP took the selection back. The trace had 30 connections in 33 s, and none carried video. A
  round now repeats the connections that are pending, and a selection is held for 1.5 times the delay of its reply.
- **Rounds first backed off by their own count.** After an earlier short stall, the first round of a real block then came
  late: TLS started after up to 2.97 s. Rounds now follow the length of the present silence, and the worst of 54 blocks was 1.92 s.
- **A network that polices UDP to 64 kbit/s** beside free TCP kept the path, since it worked: 0.8% of the frames were on time. A path that
  is policed below 200 kbit/s, or loses over half, now tries the next class after 4 s if the other modems cannot carry the video. Where the
  policer covers everything, it spends 89% of the first minutes on UDP; where it covers only UDP, 90% on TLS. A known shortage suspends the rule.
- **An idle camera** would have spent more on a dead modem's rounds and lookups than its whole budget. With one round a
  minute, a modem that passes only lookups costs 0.33 kbit/s. That first applied only while another modem had contact,
  and a camera whose cluster was unreachable paid 20.9 kbit/s.

## Cost on ordinary links

An independent emulator ran its 35 link models with six seeds of 45 s, all at once on a machine of 32 cores, alternately with the previous
release. The mean on-time share was 91.5, 94.0 and 94.0% before, and 93.0, 93.3 and 94.0% after. The load was near the machine's limit, and
the emulator marked most rows as late, so differences below about one point do not show. In the quietest pair of runs, no model was
worse by more than 2.8 points or better by more than 2.0.

A later run on a quiet machine had both releases side by side, twelve models at a time, with four seeds of 45 s and an emulator lag under 1 ms at p99. The means were 94.75%
before and 94.62% after. Of the 35 models, 20 were equal, 10 lower and 5 higher; the largest changes were -3.6 and +3.3 points, both with a round trip of 2.5 s.

## Ports

Stalls took over 26 source ports for each camera. A path now closes its least recently used port beyond 16. The first limit
was 12, of which a route search takes four, so that a port could close before its ack arrived over a round trip of 2.5 s.

The owner search takes about one port for each node behind an address. The owner now announces no search if more than 12
nodes share its address, and three failed searches end it for the session.

Consecutive ports used to get consecutive addresses from a random start. They now count from the address that last
carried data, so with the owner's list the first probe of a stall goes to the replica, in another failure domain.
