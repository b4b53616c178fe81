# Links between simulated sites, and viewers' links

## Problem

A local run needs a round trip, a rate and cuts between sites. The simulator's proxies had a goroutine for each direction of a
connection, a second one with a timer for each delayed read, and one mutex for all cuts. In a prototype with 27 nodes and sites 20 ms
apart they took 20 cores, and no run finished.

## Options

| option | result |
| --- | --- |
| `netem` on loopback or veth pairs, in a namespace | The test kernel has no `netem`. It has `htb` and `tbf`, which cannot delay. It would also need a namespace for each site. |
| `TCP_TX_DELAY` or an eBPF departure time | Not tried. Both need the `fq` queueing discipline, which that kernel lacks too. |
| A TUN device between sites | Not tried for sites. It would give the nodes' TCP a real round trip, but each byte would pass user space in packets, and a run would need a namespace. |
| Proxies that work in batches (chosen) | `region` at `--scale 0.5`, with 27 nodes: the simulator took 2.70 cores with no proxy, and 3.43 with sites 20 ms apart, at the same lag of under 6 ms at p99. One run each. |

A worker owns an edge-triggered epoll set, and once a millisecond reads what is ready, asks the link models when it is due, and writes what
is due. A message costs one read and one write, and wakes no thread. A worker with nothing in flight blocks, so idle test clusters cost nothing.

- The two batches that read and write a message add 1 ms on average, which is subtracted from a link's delay. Within a site it remains.
- Connections are served in a random order. In a fixed order one bulk stream would take all the room of a full queue, and starve heartbeats.
- A new connection waits one round trip, as its handshake would.
- The lateness of the proxies counts as the simulator's lag. Otherwise an overloaded proxy would pass for a slow link.

The nodes' TCP sees only loopback. Slow start, and the retransmission timer after a cut, are measured only on separate hosts.

## Traffic between sites

The proxies could count it, but sites with no delay have none. The kernel's `bytes_received` of each socket between two nodes' addresses works
in both cases. It is read once a second, so a killed node's last second is missing.

## Viewers' links

A read limit on a socket shows no loss, and loss is what slows a viewer's TCP. Each packet of such a viewer therefore passes a TUN device.
The viewer connects from 127.0.0.1 to an address of its own link. Swapping a packet's two addresses delivers it to the node, and leaves both
checksums valid.

The device and the default congestion control must not change the host, so the command runs itself again in a new network namespace.
The congestion control is set by `sysctl`, not as a route metric: the kernel lets a route's choice override that of a listening socket,
which would hide a node's own choice. A namespace may select only what the host allows, which was `reno` and `bbr` on the test machine.

In one run of `lossy-viewers` with `reno`, single feeds at 3% loss were 50.7% on time. The prototype had 51-55% with `cubic`.
