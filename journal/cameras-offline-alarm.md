# When cameras have gone offline together

## Problem

A carrier's outage or a wrong firewall rule takes many cameras at once, while every node is healthy. Vehicles also go offline all day, and most of a fleet is
offline at night, so their number alone says nothing.

## Options

| option | outcome |
| --- | --- |
| A share of the registered cameras is offline | Not built: it is true every night. |
| The connected count fell within a minute | Not built: cameras that connect hide those that are lost, the alarm ends after that minute, and a new index node has no earlier count. |
| The last contacts of the offline cameras lie within a minute | Chosen. It needs only the directory's rows, so a node that takes over reaches the same result, and the count falls as cameras return. |

## The thresholds

They are a judgment, and were not fitted to data from a real fleet.

| rule | reason |
| --- | --- |
| At least 10 cameras | Two or three vehicles in one garage are no outage. |
| At least a tenth of those that were connected | 20,000 cameras that each end one shift a day lose 14 a minute. |
| In one group, or in the fleet | One agency can lose all of its 200 cameras, which is 1% of a state. |
| Offline for 10 s | This exceeds a takeover, and the return of the cameras after a restart. |
| For 15 minutes | A depot that switches its vehicles off together raises the alarm too, and must not hold it all night. |

Callers' phones do not count. A node without a quorum restarts the 10 s, because it cannot tell the cameras' outage from its own.

## Cost

An index node keeps the set of cameras that went offline in the last 15 minutes, and sorts it. That takes 0.1 ms for 500 cameras and 31 ms for 50,000, under the directory's
lock. The first version did it every second. The interval now grows by a second for each 10,000 cameras in the set.

With 2,000 cameras on nine nodes, a webhook had the alarm 19 s after all cameras stopped. Pausing, killing and isolating a site did not raise it.
