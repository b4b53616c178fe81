# Six voters in three sites

## Problem

After a power failure, the restart rule needs so many answers that every majority contains two of them: four of five voters (voter-rollback.md). Five voters
in three sites are 2 + 2 + 1, so two of the three sites were each indispensable. With such a site dark there was no video until it returned.

## Options

| voters | a site fails | a site stays dark |
| --- | --- | --- |
| 1 + 1 + 1 | 2 of 3 remain | The rule needs 3 of 3. |
| 2 + 2 + 1 | at least 3 of 5 remain | It needs 4 of 5. |
| 2 + 2 + 2 | 4 of 6 remain, with none to spare | It needs 4 of 6. |
| 3 + 3 + 3 | 6 of 9 remain | It needs 6 of 9, and every commit goes to nine disks. |
| 3 + 3, in two sites | Either site ends the quorum. | |

Six is the least that works, and the rule itself needed no change. The count follows the nodes that can vote now, so 30 s after a site's loss it falls to
five, as 3 + 2, and tolerates two further nodes. Until then one more voter's failure ends the quorum.

The model of the restart rule now also runs 6, 7 and 9 nodes in three domains: every site dark in turn with one old disk, random faults with intact disks, and an old
or empty disk during changes of the membership. It found no lost commit.

## Result

`site-stays-dark` at a scale of 0.3, one run on a busy host: 89.7% on time and no violation. The nodes started 0.4 s after the four members resumed. Of the 6.5 s
without a picture, 3 s were the power failure, and 3 s the coordinator's wait for nodes that it had never heard.

## A wrong preference

Voter-only nodes were always preferred. With one site and two witnesses left, the witnesses then had two of three votes, and their loss would have stopped failover
while every recording node ran. A domain with no serving node now gets a further vote last.

## Subclusters

Voters were chosen by ID within a domain, so most could be in one subcluster, whose overload would then have ended the quorum that must evacuate it. A term in
the greedy ranking could have undone its own result in the next round. Voters are instead exchanged afterward, within a domain, while that strictly lowers the imbalance.
With several exchanges at once the plan cycled, which the property test found: the first of them alone can be no gain, so its new voter was removed again. Now one ends before the next starts.
Two subclusters have three voters each, so there the loss of a whole subcluster still ends the quorum.

## etcd and proxies

With `HTTPS_PROXY` set, no leader was elected. etcd builds its peer transport with `http.ProxyFromEnvironment`, keeps it private, and has no setting. That function
reads the environment once, so `envproxy` makes the first call with `NO_PROXY=*`, and outside services use a function of their own. Adding the peers to `NO_PROXY`
would miss nodes that join later.

## Other releases

etcd's peer protocol carries no version of ours. A member of the old release that was never stopped could therefore have voted in a cluster of the new one. The
version is now a second name in the peer certificate, which etcd verifies as its server name, and which the control port checks for every request.
