# An index node that kept itself lagging

## Problem

On 60 hosts the consoles' positions were 7,950 ms old at p99, against 2,171 ms on 12. The hosts were half idle.

The shares' histograms showed that it was no tail. 69% of the samples were under 2 s, and 30% lay evenly between 2 and 7 s, in every share.
A third of the consoles ask each index node, so we compared the three nodes' profiles. The figures are CPU seconds in the 19 s before the fault.

| | node 3 | node 17 | node 22 |
| --- | --- | --- | --- |
| decoding the owners' changes, outside the lock | 3.2 | 2.6 | 1.8 |
| storing them, under the table's lock | 4.6 | 4.4 | 9.3 |
| of that, scans of the whole fleet | none listed | none listed | 6.5 |

An owner's heartbeat travels with its statuses, and counts as missing when it is 3 s old. Once node 22 was that far behind, each of the 60 owners
fell silent and returned in turn. Each such change scanned all 50,000 statuses and all 100,000 rows to find that owner's cameras, under the lock
that every other owner was waiting for. The lag therefore outlasted whatever began it.

## Change

The table indexes the connected cameras by process, and the rows index the cameras by member. A change visits only those.
`go test ./internal/directory -run '^$' -bench 'State/one_of_60'` times one owner's silence and return: 5.1 ms before and 0.8 ms after. It covers only the scan
of the statuses, which was the smaller of the two.

A further 0.4% of the samples were 26 to 31 s old. That was the simulator: a console that moved to another node showed an empty map from the new stream's
first heartbeat, while the browser keeps its map until the new one is complete. The simulator now does the same, and the kept positions go on ageing.

## Wrong guess

We had blamed the index nodes' CPU time, 0.9 cores for `directory`, and expected to need cheaper decoding. That figure was the scans on one node.

## Not built

An index node could refuse calls while it lags, so that callers move on. If all three lag, callers would then show only their own cameras, which is worse than a late map.
