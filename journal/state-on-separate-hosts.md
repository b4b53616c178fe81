# The state on separate hosts

## Question

Does a node's cost stay the same when 12 nodes become 60 and the load grows with them, and does `state` keep every promise through
its storms and the loss of a site? One machine cannot answer. It carries 27 nodes at a fifth of the cameras, its nodes wait for the
same cores, and the voters, the index nodes and the control state's mirrors grow only with the whole fleet.

The smallest clusters that answer are 60 nodes of 4 cores with 40 load hosts, and 12 such nodes with 8 load hosts at `--scale 0.2`.
