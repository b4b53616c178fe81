# What a node pays for the size of its cluster

## Question

The median node of 60 used [1.43 times](state-with-three-members.md) the CPU time of the median of 12, at the same load per node. What is left of that after the first
fixes, by function, and do the frames under a former epoch recur? One machine cannot run 60 nodes at that load, so this needs the same pair of clusters on separate hosts.
