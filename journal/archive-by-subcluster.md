# Which subcluster indexes a camera's objects

## Problem

Every node indexed every object, about 101 GB a year for 4,000 cameras and so 500 GB for 20,000. Every comparison of inventories listed all
cameras of that index. One node compared the whole bucket daily, and encoded all cameras, holds and rules every 5 s to see whether they had changed.

## Options

An index is built by reading the whole log, which takes hours. The assignment must therefore almost never change, and all nodes must agree on it, also after
a restore from a backup that predates the camera.

| assignment | why not |
| --- | --- |
| A hash of the camera ID | A new subcluster changes it. Nearly every camera is then recorded in one subcluster and indexed in another, so each comparison and eviction is a remote call. |
| The subcluster in the ownership record | Each move of a camera needs its history from the log. A restore loses the records' lists. |
| Each object belongs to its uploader | An object's key does not say who that was, so one subcluster's comparison would adopt another's objects. Existing keys have no spare bits. |
| The subcluster that first archived the camera, stated in each manifest | Chosen. |

The log's compare-and-swap makes the first statement unique. Every node still reads every manifest, and keeps one small entry for each camera, by which it routes
queries. Old manifests state nothing, which reads as subcluster 0, so an existing index stays as it is.

Two homes for one camera are possible after a lost manifest, or when a drill and its original both archive a camera for the first time. "The first wins" and "the last wins" depend
on the order in which a node applies the logs, so nodes would disagree for good. The lowest wins (`TestConflictingHomesResolveInAnyOrder`). A node checks that
a camera is its own before it answers, so a wrong route gives an error and never an empty archive.

## What else assumed one index

- A purge rewrites a manifest without its deleted objects. Two subclusters would undo each other's rewrite, so a manifest has objects of one home, and the head lists unpurged manifests by home.
- The clone check ends the generation if every present node has a new host. Within one subcluster that would have taken new hardware for a clone, so it gathers all subclusters' nodes first.
- The time of the last comparison is kept for each subcluster.

## Wrong guess

A home passed to the lowest subcluster only once its nodes had left the node table. A restore leaves the old nodes listed, so a drill on three hosts could
read a fifth of the archive. Nodes from before a restore now do not count. An index that already exists is not rebuilt for them, because in a restore in place they follow within minutes.

## Cost

The removal of a subcluster's last node rebuilds the lowest subcluster's indexes from the log, and the evicted footage of both is `unavailable` meanwhile. All nodes
still append to one key in etcd, now with a random pause after a conflict.

## A check that looked obsolete

The archive started only once no node was restarting and all were of a release that reads it. Both halves went with the support for mixed releases. Without the first, both holders
uploaded the same frames in 15 of 24 runs of a test, against 1 of 24. That half is back. The duplicates also showed that sampling never chose the second of two objects with one end.
