# Three costs that grew with the cluster

At the same load per node, a node of 60 used more CPU than a node of 12. The profiles of both runs put 15 millicores of the difference in the control state's journals,
6 in the request for the alarms, and 9 in the shortage service. Each was profiled further, and changed without a change of behavior.

Figures are the ranges of three alternating runs on one core of a heavily loaded host. The allocations are exact. The run on 60 hosts was not repeated for them.

| change | benchmark | before | after |
| --- | --- | --- | --- |
| A journal keeps its two buffers, and a record has 512 entries in place of 4,096. | `BenchmarkWriteGroup`, 2,000 changes | 1,563 to 1,705 µs, 4.4 MB | 291 to 321 µs, 1 kB |
| The same | The same, a snapshot of 200,000 entries | 42 to 43 ms, 21 MB | 33 to 38 ms, 0.2 MB |
| The alarms build no maps of whole node statuses, sort the merged storage once, and test only the nodes behind a cut link. | `BenchmarkAlarmsOfSixtyNodes` | 74 to 95 µs, 55 kB | 29 to 43 µs, 18 kB |
| A shortage report's delays are one byte string of varints, and not an array that is decoded by reflection. | `BenchmarkHandleFullReport` | 76 to 121 µs, 4,041 bytes | 20 to 23 µs, 2,889 bytes |

The guess for the journals was that encoding each change twice, for the state and for its copy, was the cost. About half of the encoding's time was instead spent in growing and clearing
buffers, so sharing the encoding, which would tie two writers together, was not needed.

## What remains

- About 40% of the journals' time was in `write` and `fsync`.
- Decoding was 3.0 s of the shortage service's samples, and the controller's update 7.8 s. That visits each camera once for each suspect scope, and a larger cluster has a suspect scope
  more often. Reporting fewer scopes would change what the controller knows.
