# A state at its full bitrate

## Question

`state` has run on 60 hosts at a tenth of its bitrate. At 1.5 Mbit/s its 20,000 cameras send 30 Gbit/s, and its feeds take 22 more. The hosts that we can get carry about 220 cameras each,
so the two sites that survive need 90 nodes, and the cluster 135. Does the product stay live there through the loss of a site, does every frame replay, and what grows from 5 subclusters to 12?
One machine has neither the network nor the cores for that. A rehearsal with 9 nodes at the same load per node comes first, to size the hosts.

## The rehearsal

Commit ce968aa3 on 9 node hosts of 6 vCPUs and 8 load hosts of 4, at `--scale 0.0667`. It had no violation, a peak picture age of 415/1,181 ms, and a median node of 0.65 cores.
The node hosts were half idle and passed at most 65,000 packets a second, so the full run uses the same hosts.

`bodycam` had 99.74% on time against a target of 99.9%. An ideal sender at the full bitrate has 99.81% on those two modems, so only the encoders' adaptation can reach that target. At a tenth of the bitrate the modems never mattered.

## The first full run was spoiled

Our own mistake. We allowed 95 s for the set-up, where the manual says 160, and copying the files took most of them. We also read one load host's log instead of all. 42 of the 118 shares missed the start, and five
more failed to register their cameras: 118 concurrent imports compete for one row, every loser plans again, and the unlucky ones reached the request's timeout. The load hosts now register in turn.

The other 71 shares ran while the late ones imported and revoked 28,000 cameras. Their 15 million frames replayed with no violation. Their timings are no result, but the run showed three things.

- Two nodes on starved hosts kept their cameras limited for 40 s while the rest of their subcluster was half idle. Those cameras needed up to 42 s to catch up. Cameras now [move off such a node](../docs/shortage.md#a-node-that-is-too-slow).
- Each node had a link to all 134 others. The mesh took 143 to 198 millicores at three fifths of the load, against 101 to 146 in the rehearsal.
- Positions seemed 46 s old and alerts 70 s late at p99. That was a wrong lead: the consoles waited for the cameras of the missing shares.

## Is it the hosts or the size?

Both complete runs on 255 hosts had 86% on time, and a sixth of their node hosts lost a quarter or more of their CPU time. Sets of 140 hosts have been far less disturbed. If 72 such nodes at the same load per node stay live, the
full size failed on its hosts. If they do not, 220 cameras for each survivor are too many for the product.
