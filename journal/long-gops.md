# GOPs that the cache cannot hold

## Problem

1,500 cameras with GOPs of 10 s need about 470 MB of cache on each of three nodes. With `memory_mib: 2048`, unwatched cameras get 237 MB. A camera whose keyframe was evicted
cached nothing until the next one, and a viewer who joined it waited that long.

## Decisions

| question | chosen | rejected by reasoning, not built |
| --- | --- | --- |
| Where does the GOP come from? | The owner's store. | A keyframe request: few cameras take one, and viewers must not cause any. The replay service: it asks other nodes, and the owner has every frame that it released. |
| What stays in memory? | The last second, which the store may not have committed and holds in memory anyway. | Nothing: a join would wait up to 500 ms for a commit. |
| How are stored frames dated? | From the first cached picture, less the difference of the capture times and both uncertainties. | Keeping each frame's entry without its payload: a new owner has none. |
| Who waits? | The source holds back a new subscriber's frames until the read ends. | Sending the rest first: caches only append. |

The cache evicts in four steps: old frames of unwatched cameras above 60%, their recent ones above 80%, old frames of watched cameras above 90%, and the rest at 100%. Frames that were just
read count as recent, so they are not evicted before the viewer has them. A node that has evicted the keyframe of a watched camera asks its source again.

## Measurements

`long-gops` on a shared 32-core machine, one run each:

| version | seed | on time, % | join to live at p99, ms |
| --- | --- | --- | --- |
| 69c46fe9 | 49 | 97.99 | 7,807 |
| with reads from the store | 49 | 100.000 | 28 |
| the same | 5 | 99.997 | 35 |

In the second run one node made 64 reads, and none failed.

The data was on tmpfs. A spinning disk needs one seek for each commit, so about 20 for a GOP of 10 s. That was not measured.
