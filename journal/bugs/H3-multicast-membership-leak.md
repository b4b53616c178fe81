# A multicast source stayed silent after its adapter had returned 20 times

**Found.** The connectors tester removed and added the camera's interface 20 times.

**Cause.** Linux keeps the memberships of removed interfaces, up to `igmp_max_memberships`, and the error of a further one was ignored.

**Fix.** The source leaves the group on interfaces that are gone. A failure to join is part of the source's error.

**Test.** `TestMulticastGroupIsJoinedOnAnInterfaceThatKeepsReturning`.

**Cost and limits.** None.
