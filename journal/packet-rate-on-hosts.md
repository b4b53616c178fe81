# The county on nine virtual machines

## Question

With ee665e8, the whole county on nine hosts had 30-83% of its frames on time while the CPUs were 40% idle, probably because the hosts' tunnels could not pass more packets.
An emulated limit on one machine reproduces such a collapse, and the fix holds there. Does it hold where the limit is real, and not of our own making? Only those hosts can tell.
