# Journal

Each file records one design decision: the problem, the options that were tried with their figures, and the wrong guesses. The files describe the code
as it was then, and [docs](../docs) describes it as it is. [bugs](bugs) has a note for each bug, named after its identifier.

## Runs at full size, and figures

- [Baseline](baseline.md)
- [Checks and costs after the fixes of 997b6b5's bugs](checks-after-the-fixes.md)
- [Cost per camera and per feed, beside MediaMTX](cost-comparison.md)
- [What a node pays for the size of its cluster](cost-of-cluster-size.md)
- [The county on 32 cores](county.md)
- [Timing each feature with 10 and 100,000 cameras](feature-timings.md)
- [Figures of commit 25b47ab](figures-25b47ab.md)
- [Figures of commit 8e56d09](figures-8e56d09.md)
- [Cost of commit 997b6b5](figures-997b6b5.md)
- [Figures of the features before the last measurement](figures-of-features.md)
- [Figures of the live path that were not measured again](figures-of-the-live-path.md)
- [Interface timings](interface-timings.md)
- [Three costs that grew with the cluster](per-node-overheads.md)
- [Where the time goes in `region`](region-time.md)
- [The check for regressions since ee665e8](regression-check.md)
- [The county on separate hosts](separate-hosts.md)
- [A state at its full bitrate](state-at-full-size.md)
- [The state on separate hosts](state-on-separate-hosts.md)
- [The state on separate hosts, with three members](state-with-three-members.md)

## The bonded transport and tracks

- [Idle cameras](idle-cameras.md)
- [Finding the owner behind a load balancer](owner-search.md)
- [One search for a working route](route-search.md)
- [The agent's port to the successor](standby-port.md)
- [The TLS fallback](tls-fallback.md)
- [Gaps of optional tracks](track-gaps.md)
- [Tracks: the low rate ahead of need](tracks-standby.md)
- [Tracks: when to send the low rate](tracks-switching.md)
- [Transport: estimator and scheduler](transport.md)
- [Transport: cross traffic](transport-cross-traffic.md)
- [Transport: deadline policy, bitrate and backfill](transport-deadline.md)
- [Transport: which heuristics pay](transport-heuristics.md)
- [Transport: round trips of many seconds](transport-long-delay.md)
- [Transport: a modem that loses 15-50%](transport-loss.md)
- [Transport: reorder memory](transport-memory.md)
- [Transport: policers](transport-policer.md)
- [Transport: repair and ack rate](transport-repair.md)
- [Transport: a vehicle's modems](transport-vehicle.md)

## The agent and its sources

- [The management channel, and keys over the air](agent-management.md)
- [Upgrading agents, and getting back](agent-upgrades.md)
- [Dating a run, and proving its gaps](capture-time.md)
- [Carrying H.265](h265.md)
- [Changing an agent's settings from the cluster](remote-settings.md)
- [Requested footage](requests-in-the-agent.md)
- [The source's delay](source-delay.md)
- [Loss, audio and listening at the source](source-loss-and-audio.md)
- [Reading and dating a camera's video](source-timing.md)
- [The agent's spool](spool.md)

## Ownership, takeover and placement

- [Degraded nodes and repeated stalls](degraded-nodes.md)
- [Failover time](failover.md)
- [The slowest feeds after a fault](failover-tail.md)
- [Balance by measured load](measured-load.md)
- [Owners that changed with no fault](owners-without-a-fault.md)
- [Ownership and fencing](ownership.md)
- [Sequence identity](sequence-identity.md)
- [The takeover through etcd, for a whole site](site-takeover.md)
- [Moves that fed themselves on hosts that stall](stalling-hosts.md)
- [Cameras in subclusters](subcluster-placement.md)
- [Takeover by promise](takeover-by-promise.md)
- [Takeovers among nodes that are all slow](takeover-damping.md)
- [Checking three members](three-member-checks.md)
- [Replication with three members](three-member-replication.md)

## The data plane and its cost

- [The cost after three members](cost-at-the-limit.md)
- [The cost of the whole county](county-cost.md)
- [The data plane as shards](data-plane.md)
- [One event loop](event-loop.md)
- [Extents, larger packets and the cost per byte](extents.md)
- [The cost of a frame outside the mesh](frame-cost.md)
- [What a camera costs a node](ingest-cost.md)
- [The mesh's cost, and 20 nodes](mesh-cost.md)
- [Links on demand, and timeouts between sites](mesh-scope.md)
- [Letting GOMAXPROCS follow the demand](processor-limit.md)
- [Thread wake-ups that do no work](thread-wake-ups.md)

## Viewers and playout

- [Starting Chromium's decoder without an IDR picture](decoder-entry.md)
- [Fan-out: from the owner to the screen](fanout.md)
- [Fan-out from the member in the viewer's site, and the viewers' second connection](fanout-by-site.md)
- [A wall of 64 tiles](large-wall.md)
- [GOPs that the cache cannot hold](long-gops.md)
- [Viewers on lossy and long links](long-links.md)
- [Playout: smoothness against age](playout.md)
- [Choosing each viewer's video rate](viewer-rate.md)

## Shortage and overload

- [Crowded cell: who slows down, and for how long](crowded-cell.md)
- [A crowd fills the nodes' ports](crowded-ports.md)
- [A severe lack of CPU](overload.md)
- [Hosts whose packet rate is the bottleneck](packet-rate.md)
- [The county on nine virtual machines](packet-rate-on-hosts.md)
- [Many replays at once](replay-overload.md)
- [Memory of request bodies](request-bodies.md)
- [Saturated disks, and nodes that are too slow](saturated-disks.md)
- [One controller for every shortage](shortage.md)
- [Shortages across subclusters and sites](shortage-sites.md)
- [Some hosts with a third of the packet rate](slow-hosts.md)

## The cluster and its control state

- [Camera statuses on the index nodes, and consoles that follow changes](camera-directory.md)
- [Camera registry and lists](camera-registry.md)
- [Control state: writing through the loss of the etcd leader](control-failover.md)
- [The control state with 100,000 cameras](control-state-size.md)
- [Index nodes and their streams](index-nodes.md)
- [An index node that kept itself lagging](lagging-index-node.md)
- [Changes after the backup](restore.md)
- [One model for restores](restore-model.md)
- [Six voters in three sites](six-voters.md)
- [Stalling voters after the loss of a site](stalling-voters.md)
- [Dividing a cluster into subclusters](subclusters.md)
- [A voter with an old or empty disk](voter-rollback.md)

## Storage, repair and the archive

- [The archive](archive.md)
- [Which subcluster indexes a camera's objects](archive-by-subcluster.md)
- [Deleting footage only when nothing is in doubt](deletion-and-doubt.md)
- [Confirming a deletion](deletion-confirmation.md)
- [Commit interval and direct I/O](direct-io.md)
- [Export format](export.md)
- [An export for a recipient with only a browser](export-report.md)
- [Where upload policies and footage requests live](footage-requests.md)
- [What proves a gap's state](gap-proof.md)
- [Inventories and reads in a divided cluster](recording-by-subcluster.md)
- [Finding holders and missing copies](repair.md)
- [Repair after the loss of a site](repair-after-site-loss.md)
- [Time to a replay's first frame](replay-latency.md)
- [Finding a camera whose footage is still on it](reported-positions.md)
- [Freeing space in shared segments](retention.md)
- [Segment layout and index](storage.md)

## Access, audit and incidents

- [Where alerts are stored](alerts.md)
- [Audit log](audit-log.md)
- [Audit of views, and the location of the log](audit-views.md)
- [A root certificate for browsers](browser-root.md)
- [When cameras have gone offline together](cameras-offline-alarm.md)
- [The incident log's index](incident-log.md)
- [The map](map.md)
- [Modem history](modem-history.md)
- [One audit event for each replay](replay-views.md)
- [Reverse proxies with their defaults](reverse-proxies.md)
- [Sessions that survive the loss of a node](sessions.md)
- [Share links](share-links.md)
- [Talk-back](talk-back.md)
- [Typed times and durations](typed-times.md)
- [Where a webhook's pending events live](webhooks.md)

## Gateways and other systems

- [The caller's link](caller-link.md)
- [The gateway](gateway.md)
- [WHEP](whep.md)
- [WHIP, and the age of a phone's picture](whip.md)

## Simulation and checks

- [The code, read against what it relies on](assumptions-check.md)
- [The clients' record, with sites and the new features](client-record.md)
- [Deterministic simulation](deterministic-simulation.md)
- [Independent check of the promises](independent-check.md)
- [Tests that failed by chance on a busy machine](intermittent-tests.md)
- [Packages that show the design](package-structure.md)
- [Simulator](simulator.md)
- [Links between simulated sites, and viewers' links](site-links.md)
