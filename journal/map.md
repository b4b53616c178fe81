# The map

## Problem

A dispatcher starts from a place, and 4,000 units must move on a map beside live video. By default no position may leave the cluster.

## Decision

One canvas, drawn by the console's own modules. The console has no build step and no runtime dependency, and needs only XYZ tiles,
markers and a grid. We did not measure a map library. Tiles and address searches pass through a node, which knows only the servers
that the configuration names.

`npm run benchmark -- map`, in Chromium with no GPU on 8 busy cores, with a synthetic camera list:

| moving units | frames a second |
| --- | --- |
| 200 | 60 |
| 4,000 | 59, with a frame interval of 33 ms at p99 |
| 40,000 | 35 |
