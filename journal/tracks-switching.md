# Tracks: when to send the low rate

## Problem

On links narrower than the main video, 13-21% of frames were late, and an ideal sender would still miss 7-11%. The
camera's 250 kbit/s stream fits, but neither encoder gives a keyframe on request, so a switch costs the low-rate GOP so far
(up to 62 kB) just when capacity is lowest. Sending it all the time costs 17% in bytes, and takes that from the main video.

Figures are from `bondlab`, 100 cameras for 60 s per seed. Each table was measured when its decision was made, so compare
only within a table.

## The three policies

Two seeds not used in tuning. Percent on time, percent at full rate, bytes over captured bytes, and switches a minute.

| scenario | no low rate | on demand (chosen) | early, under 1.2 times the main rate | always while watched |
| --- | --- | --- | --- | --- |
| two-modems-low | 97.93, 97.9, 1.087, 0 | 99.96, 90.7, 1.108, 2.7 | 99.997, 85.5, 1.130, 4.1 | 100, 85.9, 1.267, 3.3 |
| weak-coverage | 78.51, 78.5, 1.087, 0 | 99.99, 37.5, 1.206, 4.9 | 99.998, 15.9, 1.257, 5.9 | 99.998, 14.5, 1.265, 4.9 |
| rural-traces | 86.13, 86.1, 1.100, 0 | 97.64, 64.5, 1.168, 5.2 | 97.84, 53.4, 1.211, 7.7 | 97.92, 52.9, 1.276, 6.7 |
| sudden-congestion | 86.97, 87.0, 1.087, 0 | 99.91, 69.5, 1.144, 4.0 | 99.93, 68.1, 1.149, 4.1 | 99.997, 67.6, 1.266, 4.1 |

`-tuning fallbackdelay=1h`, `earlylowmargin=1.2` and `earlylowmargin=1000` give the other three columns.

The guess was that sending early is nearly free, since the viewer need not switch. It is not: the low rate has priority,
so sending it on a thin margin causes the shortage that it insures against. It hardly helps in a sudden collapse,
where the margin was wide a moment before. It buys 130-320 ms of p99 picture age, outages aside.

## One mechanism: a held queue

A held queue keeps its newest GOP and sends nothing. That serves the idle low rate, the main video during a fallback, a
camera under a rate limit, and a session whose format lacks a series. The main video can thus also return within a GOP.

Nothing on the wire announces a switch. Fan-out sees which video has the newer picture, so a failover loses no state.

## Each choice by itself

| change | result |
| --- | --- |
| Switch at a predicted delay of 0.5, 0.9, 1.3 s | two-modems-low: 85.7, 87.8, 89.3% at full rate; 100, 99.998, 99.98% on time. Most dips pass by themselves. |
| A third state with both videos before the main one is held | Its threshold, 0.9 s, ended up below that of the switch. Removed. |
| Keep the low rate until the returning main video has caught up | 90.1% at full rate against 90.6%, with no gain in picture age. Removed. |
| Wait for a low-rate keyframe that is due, in place of the GOP so far | sudden-congestion: 99.93% to 99.90% on time. Removed. |
| Predict 0, 0.6 or 1.2 s ahead, with the threshold to match | Moves along the same curve of on-time against full-rate share. |
| Enter at the cheaper keyframe, and send the main frames before it | 99.98% on time until the lab forwarded one video at a time, as fan-out does; then 99.96%. Now the entry covers the oldest unsent main frame: 99.97%, with less code. |
| Fan-out also switches once the main picture is 800 ms old | two-modems-low: 99.968% to 99.981%. sudden-congestion: 99.888% to 99.926%. |
| Finish the entry GOP although the next keyframe is queued | two-modems-low: 99.983% to 99.989%. With 4 s GOPs: 99.85% to 99.91%. |
| 20-byte frame header in place of 42 | Bytes 1.114 to 1.108. |
| Audio waits up to 40 ms for a video packet | Bytes 1.111 to 1.108; 196 to 186 packets a second. |

## Flapping

Switches a minute, and percent at full rate. The constant links carry 92% and 98% of what the main video needs.

| penalty per return | 1,500 kbit/s | 1,600 kbit/s | weak-coverage | two-modems-low |
| --- | --- | --- | --- | --- |
| none | 14.5, 55 | 9.3, 90 | 6.6, 45 | 2.7, 91.6 |
| 10 points, fading in 20 s | 4.6, 16 | 6.2, 73 | 5.7, 42 | 2.7, 91.4 |
| 10 points, fading in 60 s (chosen) | 2.3, 9 | 3.9, 46 | 5.1, 40 | 2.7, 91.2 |

## Faults that the scenarios did not show

- With 50 audio packets a second on two equal, overloaded paths, audio was up to 1.5 s old. Each path left the first few
  hundred bytes to the other. Ignoring so small a skip fixed it. For the main series too, it gained 0.03-0.13 point on
  constant links but failed the bad-modem property, so main video keeps the old rule.
- A low-rate GOP of many seconds exceeded the threshold by itself, on an ample link. It now counts for at most two thirds.

## What remains

two-modems-low has the least margin: its links carry less than the main video for about 10% of the time, against a target
of 90% at full rate. When capacity falls to 15% at once, 99.05% of frames are on time; with 4 s GOPs and a fall to 25%, 99.77%.
Only sending the low rate all the time would save those frames.

## The phase of a collapse

The browser test that cuts a link from 50 Mbit/s to 500 kbit/s and expects no degraded mark failed in about one run of four.
The first guess was the browser's audio buffer. But the late pictures were drawn within 15 ms of their arrival. Twelve collapses
with a real agent, and a low-rate GOP of 1.6 s:

| age of the low-rate GOP at the collapse | peak picture age, ms |
| --- | --- |
| under 0.3 s, or a keyframe follows within 0.2 s | 848, 849, 891, 944, 963, 1,005, 1,101 |
| 0.77 to 0.97 s | 1,216, 1,266, 1,362, 1,504, 1,547 |

Sending the low rate ahead while the capacity is over twice the main rate gave 835 to 1,158 ms in 13 of 14 collapses. In
`bondlab`, on one seed, it raised two-modems-low's bytes from 1.108 to 1.200, and deep-drop from 96.7% to 97.7% on time. At four
times the main rate it changed neither. Even so, one collapse reached 1,692 ms: a main frame captured 27 ms after it, probably a
keyframe, took 1.4 s to arrive. It was not adopted. The test now cuts the link at a phase in which the mark can stay live.

[tracks-standby.md](tracks-standby.md) later replaced the early policy, and the test cuts the link at any phase again.

## Margin at full rate

`two-modems-low` has 91.8% at full rate over 8 seeds, and 90.1% on its own. Every change moves along one curve of full rate against picture age and switches.
Three or four seeds; changes from 91.3% and 705 ms, and from 6.2 switches a minute in `weak-coverage`.

| change | full rate, points | picture age p99, ms | switches in weak coverage |
| --- | --- | --- | --- |
| The held main GOP is sent 250 ms behind the low rate, so that it can return at any time | +0.5 | +56 | +0.5 |
| A switch down uses the averaged capacity | +0.3 | +29 | -0.1 |
| Main frames captured before a switch down are still sent | +0.1 | +16 | 0 |
| The flap penalty fades in 8 s at full rate | +0.2 | +9 | +1.1 |
| Return at 75% of the main rate | +0.5 | +22 | +1.5 |
| Switch down at 1.35 s | +0.5 | +40 | 0 |
| No prediction of the backlog | +0.3 | +21 | 0 |
| No averaged capacity for the return | +0.5 | +16 | +0.7 |
| A flap penalty of 15 points, and a return within 300 ms | -0.3 | -26 | -0.7 |
| No averaged capacity, a flap penalty of 15 points and a switch down at 1.27 s (chosen) | +0.4 | +21 | -0.1 |
