# The county on separate hosts

## Question

The county has run on one machine, on tmpfs, beside its own load generator. Does it hold when each node has its own CPUs, a
disk with fsync and a network, through the storms, a silent power loss and a degraded node? One machine cannot answer: a
killed process keeps its page cache, and loopback has no packet limit.

## Dividing a scenario among load hosts

| option | for | against |
| --- | --- | --- |
| Cameras and viewers each dealt round-robin; merge the histories | Each viewer has one connection | Capture and delivery are timed by different clocks, which agree to tens of ms: as much as the delay that is measured, and enough for a false `unmarked_delay`. The histories of 10,000 cameras are gigabytes. |
| Feeds follow their camera; merge the totals (chosen) | One clock for every check. A result is a few hundred kB. | Up to one connection per feed, which costs the nodes more than real viewers do. A flash crowd lands on one host. |

A local run gives each modem its own 127.x.y.z address on one socket. Across hosts each needs its own port, so its own socket.
