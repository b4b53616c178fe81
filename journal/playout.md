# Playout: smoothness against age

## Problem

Pictures were drawn on arrival, so each keyframe, resend and change of track was a freeze: 5% of the time on three good modems, and 15%
in weak coverage. A jitter buffer hides freezes, and makes every picture older.

## Rules

One `fieldcam sim` history, with 48 cameras of each scenario for 60 s, was replayed through each rule. Cells have the frozen time in
percent and the median displayed age in ms.

| rule | three-modems | two-modems-low | weak-coverage | sudden-congestion |
| --- | --- | --- | --- | --- |
| No buffer | 4.95, 98 | 8.64, 109 | 15.48, 161 | 9.87, 118 |
| Peak age, falling by 3% | 0.58, 234 | 2.21, 301 | 4.57, 600 | 3.45, 432 |
| The same, with gaps bridged, as in all rows below | 0.56, 234 | 1.77, 301 | 4.02, 599 | 2.72, 429 |
| Peak age, held for 2.2 s, falling by 5% | 0.40, 264 | 1.62, 315 | 4.09, 584 | 2.74, 369 |
| Peak age plus 25% of the jitter, falling by 5% | 0.53, 255 | 1.59, 315 | 3.84, 591 | 2.65, 373 |
| Highest age of the last 5 s | 0.21, 289 | 1.31, 353 | 3.40, 659 | 2.47, 445 |
| Mean plus 4 mean deviations, over 100 pictures | 0.43, 234 | 1.49, 315 | 2.71, 744 | 2.68, 432 |
| Mean plus 3.5 upper deviations, over 3 s (commit 0a99872) | 0.35, 239 | 1.25, 324 | 2.60, 740 | 2.42, 580 |
| **Chosen** | 0.33, 244 | 1.17, 311 | 2.07, 727 | 2.40, 531 |
| Chosen, without bridged gaps | 0.34, 244 | 1.87, 311 | 3.27, 729 | 3.26, 534 |
| Chosen, without the reserve on the low rate | 0.33, 244 | 1.27, 308 | 2.95, 659 | 2.52, 427 |
| Chosen, growing by 10% | 0.34, 244 | 1.27, 309 | 2.39, 716 | 2.49, 524 |
| Chosen, growing by 4% | 0.35, 241 | 1.40, 307 | 2.62, 691 | 2.53, 516 |
| Chosen, falling by 2% | 0.25, 258 | 0.98, 387 | 1.76, 823 | 2.20, 724 |
| Chosen, falling by 8% | 0.35, 235 | 1.24, 291 | 2.27, 684 | 2.45, 371 |
| Chosen, limited only by the picture's own age | 0.33, 244 | 1.17, 311 | 2.01, 728 | 2.40, 531 |

![Frozen time against median displayed age, for four families of rules](playout.svg)

- **A peak learns only from a freeze.** The first guess was the peak rule. But ages rise for a second or two before most freezes, and a
  deviation turns that into delay in time. Counting only ages above the mean keeps a recovery from looking like jitter.
- **A change of track is a gap.** The new track must lead by the source delay, so at a constant delay each change freezes for 300 ms,
  however full the buffer is. Showing the next pictures early, and a little longer each, removes 26-37% of the frozen time at no cost in age.
  They lead the sound for about half a second. The reserve on the low rate keeps pictures in the buffer for that.
- **The limit applies to the picture on screen.** A limit of 1,300 ms on each picture's own age lets a 5 fps feed reach 1,500 ms
  between pictures. With the limit on its predecessor, the mark is the same with and without the buffer, and the Go viewer needs no queue.
- **Speed.** A delay that falls by 8% gives a younger picture for little frozen time. Sound follows by resampling, where 8% is over a
  semitone, so the limit is 4%. Sound cannot follow a growth of 25%, and pauses for about 70 ms at a time while that lasts.

These gained nothing, or too little for their code: a dead zone below the target, a term for the mean's excess over the lowest age, the third moment in place of the
second, leaving 60 ms of each peak uncovered, and not raising the delay to a late picture's age. Slowing down while the buffer runs empty
was not tried: display times would then change after arrival.

The parameters were searched on that history and on each scenario's own seed. The optimum is flat.

## Delay on a steady link

The rule of that table added delay without jitter in two cases.

- **After an outage**, the cached GOP counted as jitter and added up to 880 ms, which takes over 20 s to drain. A feed now joins again
  after 5 s without a picture. In bondlab's `shared-vehicle` that changes 34.08, 608 to 34.17, 560.
- **The reserve on the low rate** was always the whole source delay. It is now limited by the jitter. From bondlab, three seeds at half scale:

| reserve | two-modems-low | weak-coverage | sudden-congestion |
| --- | --- | --- | --- |
| Always the source delay | 1.03, 307 | 1.58, 738 | 1.88, 511 |
| None | 1.09, 299 | 2.40, 652 | 1.98, 372 |
| For 20 s after the last main picture | 1.04, 306 | 2.00, 733 | 1.88, 511 |
| At most 4 deviations | 1.03, 306 | 1.93, 729 | 1.89, 499 |
| **At most 8 deviations** | 1.03, 306 | 1.73, 735 | 1.88, 511 |
| At most 16 deviations | 1.03, 306 | 1.63, 735 | 1.88, 511 |

With 16, a deviation of only 19 ms would already hold the whole 300 ms.

## What remains

Most of the remaining frozen time is the change to the low rate: 75% in sudden congestion, and 55% in the other two scenarios
with a low rate, under the mean-deviation rule. In 40-70% of it the old picture passes the buffer's limit, so only an earlier switch at
the sender can help.

## In the browser

The console holds encoded frames, since a second of decoded 720p is 40 MB a feed. `npm run benchmark -- wall weak --minutes 1`, one run
each on a busy host, before and after:

| nine 720p feeds | frozen | pictures a second per feed | cores | memory, MiB |
| --- | --- | --- | --- | --- |
| loopback links | 0.23%, 0.20% | 27.3, 29.3 | 3.09, 3.23 | 1,011, 1,037 |
| weak coverage | 8.48%, 1.53% | 19.0, 20.6 | 2.02, 2.26 | 1,010, 1,111 |

The simulator gave 1.79% on the same weak links.

## The number of deviations

The standby low rate later removed a part of the frozen time, and left the displayed age as the tighter figure: 328 ms of 330 in `two-modems-low`. From `bondlab`, four seeds:

| deviations | two-modems-low | weak-coverage |
| --- | --- | --- |
| 4 | 0.97, 298 | 1.73, 717 |
| **3.5** | 1.10, 281 | 1.96, 695 |
| 3 | 1.25, 270 | 2.22, 672 |
