# A wall of 64 tiles

## The problem

The wall held 16 feeds, each of which decoded its main video whatever its size. Sixty-four 720p feeds would be 96 Mbit/s and 1,920 pictures a second, for tiles
that are 200 pixels wide.

## Each tile takes what it can show

A tile measures its picture, and asks for the low rate under 23 rem, or for keyframes while it is out of view. The limit is in rem and not in device pixels, or a 4K room display
would decode 36 main videos. Nine tiles at 1080p stay above it, so the usual wall is unchanged.

A recording has the low rate only where the main video is missing, so in replay the small tiles of a wall of more than 16 get keyframes. The first version also subscribed those to
live keyframes near the present. A browser test then saw each keyframe drawn up to three times: a live low-rate keyframe was queued, a recorded main one replaced it, and each replacement
restarted the decoder. They now wait for the recording.

A feed of keyframes is younger than 1.5 s for a moment after each one. Its mark would flash, so it stays degraded. "Low quality" on every tile of a large wall said nothing, and is now
shown only on a picture that is large enough to lose by it.

## Measured

`npm run benchmark -- tiles --minutes 0.4` at 7b0d7da3, three runs on a quiet AMD EPYC. Chromium had 8 cores, no GPU and a 1080p window. The cameras sent 720p and a 360p low rate of 15 pictures a second
over the links of `three-modems`.

| tiles | time marked live | age at the 99th percentile, ms | pictures drawn per tile and second | cores | memory, MiB |
| --- | --- | --- | --- | --- | --- |
| 36 | 100% in each run | 980 to 986 | 15.0 | 2.7 to 2.9 | 1,306 to 1,316 |
| 64 | 100% in each run | 973 to 1,017 | 12.5 to 13.4 | 4.0 | 1,651 to 1,781 |

On a host with a load of 80 on 32 cores, 36 tiles were still live for 100% of the time, and 64 for 90%, at 4.9 pictures a second.

## What limits it

At 64 tiles half of the cores are idle while pictures are skipped. On the loaded host, the busiest single threads were Chromium's software compositor, at 0.74 cores, and the page, at 0.52. Decoding took 0.79
across its pool. A console with a GPU does not have that compositor, and was not available to measure.

Tried there, each alone: drawing at the tile's size, eight workers in place of four, a desynchronized canvas, a layer for each canvas, and no animation for the marks. They gave 1.6 to 4.4 pictures a second
against 3.6, while the load moved between 80 and 200. That shows nothing, so none was kept. A profile of the page showed `toLocaleString` as its most expensive function, at 3% of the thread's time, and it was replaced.

## Snapshots and thumbnails

The worker copies its canvas together with the time of the picture on it. A copy by the page could be a frame away from the time that the page knows. The file is saved only after its digest is on disk in the audit log.
That records use, and prevents nothing: anyone who sees a picture can capture the screen.

A thumbnail could have been a replay of one millisecond. That would send up to a GOP, write an audit event for each movement of the pointer, and make an on-demand camera upload a minute
of footage for each. It has its own route, which does none of these.
