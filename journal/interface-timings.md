# Interface timings

## Problem

Routes and commands had been timed by the number of cameras. The console's views had not, and nothing had been timed
against long recordings, since an agent cannot produce 72 h quickly.

## Method

`test/syntheticfootage` writes footage into two stopped nodes through the real store: six cameras, one segment a minute, one
small picture and one position a second. It shows the cost per span, segment and position, not per byte. All runs were on a
shared 8-core machine.

A wrong guess: the first browser run with 72 h showed no picture for 30 s, which looked like a stalled replay. The test
cluster's cameras have a retention period of 1 h, so the footage had been deleted.

## Findings

| finding | figure | action |
| --- | --- | --- |
| Each refresh of the camera list normalized, copied and collated every name on the thread that forwards live frames. | Longest task with 40,000 cameras: 173 ms. Under 50 ms with 4,000. | Keys and order are reused: 117 ms, one sample each. In Node, indexing fell from 240 ms to 80 on a first load, by not copying, and to 18-27 on a refresh. JSON parsing is now the largest part. |
| A track of 24 h has 86,000 positions, or 18 MB of GeoJSON. | Route 0.54 s, command 1.1-1.6 s. | Left. The time is spread over CBOR, JSON and gzip. It exceeds the client's 300 ms hedge delay, so a second node repeats the work. |
| A search by area scans one index entry per camera and minute. | 10-27 ms for six cameras and 72 h. | Left. About 2 s at 1,000 cameras per node, by extrapolation. |
| The first fixture had a gap every minute, or 4,320 spans per camera, on a disk. | Whole timeline 54 ms, whole replay 11.5 s. With 432 spans, on tmpfs: 4-6 ms and 1.6-1.8 s. | Left. A replay makes one request per span. Writing that fixture to tmpfs took over 150 s instead of about 30, probably because each segment rewrites its cameras' whole span sets. |
