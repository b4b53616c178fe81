# Baseline

The tag `baseline` is commit ce887c0, the first at which the smoke scenario, the Chromium test and the H.264
round trip all passed. The browser tests came last, so it already has the changes in
[ingest-cost.md](ingest-cost.md). That entry has the figures of the first assembled node.

One run each, on 7 cores of a 32-core virtual machine whose other cores ran fault tests. No run had a violation.

| scenario | on time, % | bound, % | delay p50/p99, ms | uplink over video | node cores | peak RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| three-modems | 100 | 100 | 76/327 | 1.092 | 1.60 | 228 |
| two-modems | 98.38 | 99.64 | 85/1,252 | 1.089 | 1.59 | 236 |
| flash-crowd (first frame 5.7/13.6 ms) | 100 | 100 | 82/526 | 1.093 | 1.82 | 208 |
| quarter-county, scale 0.25 | 99.995 | 99.86 | 81/380 | 1.092 | 2.17 | 323 |

## Against 8091792

`quarter-county` cut to 15 s, alternating on 32 cores, in cameras per core: baseline 271, 230 and 264; 8091792 300, 251
and 254. There is no gain. The work between them went into faults and correctness.

`skew-memory` was 99.59% on time at 14f2922, with 3.9 node cores, and 97.27% at 8091792, with 4.8. These are single runs on
different hosts, so it is open whether the code or the host caused that.
