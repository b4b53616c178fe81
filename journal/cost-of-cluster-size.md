# What a node pays for the size of its cluster

## Question

The median node of 60 used [1.43 times](state-with-three-members.md) the CPU time of the median of 12, at the same load per node. What is left of that after the first
fixes, by function, and do the frames under a former epoch recur? One machine cannot run 60 nodes at that load, so this needs the same pair of clusters on separate hosts.

## The first run was spoiled

Commit 726db1e4. The hosts were far more disturbed than before: the median node host had 18% of its CPU time stolen, and three of the 40 load hosts had 56-60%. Those three had no live feed for most of the run, reconnected
without a pause, and had not drained after four minutes, so the run has no verdict. The cluster of 12 had no violation, a peak picture age of 495/788 ms, and a median node of 0.71 cores. The median of the 60 was 1.06.

Its profiles still show what grows. The table has interquartile means over the nodes, weighted by the phases' lengths. A mean over all nodes had misled before: one starved node gave `eventloop` 38 millicores too many.
The cost after the fault weighs as much as the steady one, which the first analysis had left out.

| millicores more on 60 nodes than on 12 | | change |
| --- | --- | --- |
| 63 | the shards | None: probably the resends of the three starved load hosts. The run before had 9 in the last phase. |
| 50 | writing and reading the lanes | Fan-out to 16 nodes outside the subcluster had one frame in each write. |
| 37 | following the control state, 17 of it decoding JSON | Another decoder takes 6 µs for a record instead of 17. |
| 30 | TLS handshakes | None: mostly the viewers of the starved hosts. |
| 24 | heartbeats and the mesh's view | Links that carry nothing have a tenth of the heartbeats. |
| 13 each | the state's journal; the coordinator's scan of groups; shortage reports | None. |
| 6 | alarms | None. A cache would let an alarm lag behind the change that ends it. |

Every node still had links to all 59 others, although fan-out needs only 16 outside the subcluster. The wrong guess was the viewers' second connections. It was about six stray datagrams a second,
from agents that probe their addresses in other subclusters: each opens links to three members for 30 s. A shorter idle timeout would replace heartbeats by TLS handshakes, so such a link now stays open and goes quiet.

The run is repeated with these changes, and with spare hosts: those that lose the most time in a probe of 6 s stay unused.
