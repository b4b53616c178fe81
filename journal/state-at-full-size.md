# A state at its full bitrate

## Question

`state` has run on 60 hosts at a tenth of its bitrate. At 1.5 Mbit/s its 20,000 cameras send 30 Gbit/s, and its feeds take 22 more. The hosts that we can get carry about 220 cameras each,
so the two sites that survive need 90 nodes, and the cluster 135. Does the product stay live there through the loss of a site, does every frame replay, and what grows from 5 subclusters to 12?
One machine has neither the network nor the cores for that. A rehearsal with 9 nodes at the same load per node comes first, to size the hosts.
