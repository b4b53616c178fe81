# Dividing a cluster into subclusters

## Problem

On 60 hosts the nodes saturated before any fault, with video as a tenth of their work. The rest grew with nodes times cameras. The code handles
12 nodes well, so a larger cluster has to become groups of that size, with no setting, in any order of joins. Installers join one site after
another, so the first 12 nodes are usually all in one site.

## Decision

A row of the node table is *movable* until a compare-and-swap binds it, which precedes the first record that names the node and its first copy. Moves
are compare-and-swaps on the same rows, so no node with footage moves. A bound row never becomes movable, so the check is a read of the cache. Rows of
earlier releases lack the field and count as bound.

A join commits the new row and all moves that follow from it in one commit, on condition that no row has changed. With separate commits, a binding
between two of them could leave a subcluster with 13 nodes for ever.

The planner is a local search over moves and swaps. Its cost is, in this order: nodes above 12, nodes in a subcluster that cannot take cameras, the sum
of squares of each domain's count, and the sum of squares of the sizes. If a domain's counts differ by two, a move or a swap lowers the third term, and
likewise for the sizes. So with movable nodes every local minimum is even within one.

| nodes | one join, `BenchmarkPlanOneJoin` |
| --- | --- |
| 3 | 3 µs |
| 60 | 0.9 ms |
| 252 | 16 ms |

Nine nodes joined a running cluster of 12 within 0.21 s. With a round trip of 100 ms between sites, a join took 0.32 s.

## Options that were rejected on paper

| option | why not |
| --- | --- |
| Assign at the join, for ever | With one site after another, the first subcluster is one site. |
| Compute a canonical layout from the counts | Binding a node changes the input, so the first cameras would make other nodes move, and their placements fail. The search starts from the current layout, and a binding only removes options. |
| Hold new nodes back until joins have paused | It is a timer that guesses at the operator's intent, and it delays a fourth node. `cluster join` before the start gives the same result. |
| One search with the whole cost | A new subcluster is useless with one or two nodes, so no single move leads to it, and 13 nodes stay 12 + 1. The search therefore runs once without that term, and its result counts only if the whole cost has fallen. |
| Let the 13th node join the 12 | The limit would then hold only for clusters that were never grown. |

## Limits

- A running cluster that grows one started node at a time fills each subcluster to 12, so 27 nodes are 12 + 12 + 3.
- No camera moves to a new subcluster for balance. In a run that added 9 nodes to 12 under 200 cameras, none moved.
- A backup may have a node as movable that has footage since. The merge of any data directory's copy restores the binding.
