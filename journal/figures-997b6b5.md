# Cost of commit 997b6b5

The method is that of docs/performance.md. Three runs each, alternating with release 8e56d09.

| run on one machine | cameras per core | target | 8e56d09 | median delay, ms | other figures, at p99 |
| --- | --- | --- | --- | --- | --- |
| `quarter-county` | **539**, 567, 554 | 550 | 279-315 | 81-82 | |
| `quarter-county-direct` | **561, 531, 518** | 650 | 321-367 | 81-85 | |
| `county-failover` | 417-422 | | 290-303 | 92-93 | Peak picture age: 870-987 ms. |
| `county` | **410-414** | 480 | 295-302 | 102-103 | Reconnect to live: 1,092-1,200 ms. First frame: 29-44 ms. |

The last two runs of the first two rows had a busy host.
