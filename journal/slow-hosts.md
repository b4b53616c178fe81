# Some hosts with a third of the packet rate

## Problem

The state at its full bitrate had 86 to 88% of its frames on time on 135 hosts, of which 26 lost 25 to 63% of their CPU time and so of their packet rate. We suspected that watched video stays on such nodes. In the logs of ten
nodes, nearly all degradations ended 13 to 18 s into the run, while 20 to 30 nodes had limits of their own. A saturated subcluster degrades only a node that is 1 s slower than the rest.

`scenarios/slow-hosts.json` is a small model of that: 300 cameras, 285 feeds, and the loss of one of three sites.

## Attempts

Percent on time, by the packets a second of the nine fast and the three slow hosts. Each figure is one run on a busy machine. Those of seed 1 ran in two batches, and the others side by side.

| version | 45,000 and 15,000 | 45,000 and 9,000 | 33,000 and 11,000 | the same, seeds 2 and 3 |
| --- | --- | --- | --- | --- |
| unchanged | 99.6 | 99.2 | 92.7 | 97.1, 97.9 |
| Viewers, sources and watched cameras leave a node that is over capacity, after 2 s, and with up to half of the nodes limited | | 88.2 | 80.4 | |
| A saturated subcluster degrades a node that is 250 ms slower | | 98.1 | 88.8 | |
| Degraded nodes must stay a minority only of the reachable nodes | | | | 95.2, 94.7 |

None gained, so nothing changed. The first is the commit "Move viewers and watched cameras off a node that is over capacity". The other two changed one line each.

With room on the fast hosts, the slow ones are degraded within a second and all feeds are live after 11 s. At 33,000 the late feeds return with the site's loss, when the fast hosts have limits too. Our reading is that each further move then
costs packets which no host has. We did not trace that. With 24,000 and 7,500, 45% were on time, and with 18,000 and 6,000 under 6%.

The model has one queue for each host, where the virtual machines have one for each sender. Six runs in which the slow hosts began later were spoiled by a second of simulator lag.
