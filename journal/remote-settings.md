# Changing an agent's settings from the cluster

A changed source, modem or limit meant a visit to the vehicle. A remote change has the opposite danger: one typing error in a request for 4,000 cameras
can take all of them off the air, and with wrong modems nothing can correct it. The design is mostly about that.

## Where the desired state is

| option | result |
| --- | --- |
| A document for each camera in the control state (chosen) | A filter is resolved once, so the audit log names each camera, and a camera that changes its group keeps its settings. |
| Settings for each group, with overrides, as upload policies have | Not built. One write would do, but a move between groups would change a vehicle's source, and a selection by version or error is no group. |
| A call to each connected agent | Not built. An offline vehicle would miss it. |

The cost is two keys for each camera, its document and its entry for superseded requests. `BenchmarkAgentSettings`, on three local nodes and a machine at a load of about 50:

| cameras | one change | first page of a filter by state |
| --- | --- | --- |
| 10 | 20 ms | 1.8 ms |
| 4,000 | 0.42 s | 6 ms |
| 100,000 | 14.2 s and 12.7 s | 98 ms |

The guess that the 250 commits of 400 cameras were the cost was wrong: 25 commits of 4,000 took 20.8 s. The batches stay at 400, which also keeps the largest documents within a commit's limit.

Revisions are ordered by the time of their change. A counter alone fails after a restore: the cluster issues number 3 again with other values, and an agent that has the first
number 3 reads as up to date. The number is kept for people. An agent ignores an earlier revision, because a cluster that is restored from last week's backup must not switch
a microphone back on before its disks are merged.

## What a trial judges

The first rule was that whatever worked before the change must work after it. It accepts a mistyped source while the camera has no power, and the video is gone the next morning.
So a new source must always give video. That rule alone undoes good changes on every parked vehicle, and every change of modems that meets a tunnel. The agent therefore runs the previous
settings as a control, and tries again later if they fail too.

A test found the hole in that: coverage that returns just after the undo made the previous settings look good, and the change was rejected for ever. The control must now have worked both before and after the trial.
An outage that starts with a trial and ends within the 15 s after it still undoes a good change. That is safe, and `retry` repeats it.

Only what a change can affect is judged, so a gap in coverage does not undo a new source. The timeout is one number, 15 s. It is also the recording that a wrong source costs.
Two ways to shorten that were not built. Opening the new source beside the old one fails for listeners on the same port and for cameras with one session. Undoing at the first error fails for listeners, whose
first state is an error.

Only a document that has passed is saved as applied, so a crash is an undo and needs no code of its own. The attempt is saved first, with a count, because an SRT buffer option, for example, might exhaust the memory at each start.

One request usually gives the same modems to all cameras of a vehicle. Trying them for each would cut a vehicle of four cameras off four times, so the first failure decides for all.

## Failed values

At first a revision stood or fell as a whole, as a deployment does. A test as a user showed the price: a camera whose source had once been mistyped tried it again with every later fleet-wide change, lost another 14.9 s of
recording each time, and never got that change. The agent now remembers the failed value by the time at which it was set, and leaves it out. It blames the settings that belong to the failed signal, or all changed ones if none does.
The same test found that a correction 3 s into a bad trial waited for the timeout. It now ends the trial. An unrelated change does not, since that would start the 15 s again.

## Viewers

The first version deferred an interrupting change while an alert was unacknowledged. That would have restarted the source at the moment at which a dispatcher acknowledged the alert and began to watch.
It now waits until the camera has neither viewer nor alert. A wall can show a camera for days, so a request can overrule that.

## Files, pipes and programs

Ten named settings each have a parser, and the agent runs the same parsers again. A general overlay of the vehicle file would have been shorter, but each later setting with a path would have become remote by default.
A source must start with one of five schemes. Interface names are stricter than in the file, because they become parts of paths under `/proc` and in the spool directory.

## A fault that the work exposed

On real processes with two modems, three cameras went from `applied` back to `pending` and lost their version. The agent raises the run number in its details when its modems change, to restart the usage counters, and the owner kept
details only if that number was the session's. A reload with new modems had always had this effect, on nine statuses in ten. The tests had missed it because they waited for `applied` and stopped there, and because the simulator does not change modems.
The owner now separates the two numbers.

## 4,000 cameras

`scenarios/settings-change.json` changes the highest bitrate of 4,000 cameras with one request, while 600 feeds are watched. Runs at 2b9d08b5 alternated with runs that lack the request, on 32 cores that other
work was using (load 60 to 730), with the data on tmpfs and a raised priority.

| cameras and bitrate | last camera shown as applied, s | on time, % | picture age p99, ms | the same without the change |
| --- | --- | --- | --- | --- |
| 4,000 at 500 kbit/s, six nodes, 30 s | 6.0, 6.9, 7.0 | 100 in all | 264, 268, 262 | 100% in all; 268, 264, 267 |
| The same with `source_delay`, which starts 4,000 new sessions | 7.2 | 100 | 325 | |
| 4,000 at 1.5 Mbit/s, eight nodes, 12 s | 7.6, 8.4, 7.4, 7.8 | 100, 99.896, 100, 100 | 448, 570, 474, 503 | 100% in both; 384, 403 |
| The same, later, at a load of 15 to 35 | 7.7, 6.9 | 100 in both | 344, 341 | 100% in both; 352, 363 |
| 1,000 with 10% loss, a node killed 0.1 s after the request, 200 cameras cut off for 10 s and 100 restarted | 18.4 | | | |

The limit is about 3.2 s: the 3 s of a trial, a commit and two round trips. Of the 5 s at the median, 0.5 s is the commits, and most of the rest is the wait for the next status and for the list that the simulator reads each second.

With CPU to spare, the change has no measurable effect at 1.5 Mbit/s either. On the overloaded machine it seemed to cost about 100 ms at the 99th percentile. The cause of that is not traced; the simulator's own lag was higher in the same runs (p99 22 to 58 ms, against 9):

- In a profile, the change took about 1.5 s of the nodes' 68 s of CPU time, in etcd and the API, and about 1 s of the simulator's 330 s.
- The guess that it causes one more garbage collection in the simulator was not confirmed. With that collector off, two pairs had 792 and 725 ms against 531 and 565, and a third run had 650 with no pair, at a load of 150 to 400. One run of each kind changed owners 9 times with no fault.
- It is not the links. With 200 cameras at 1.5 Mbit/s and 400 feeds, three seeds had 323, 364 and 467 ms with the change, and 306, 365 and 467 without. A fourth pair was invalid: the simulator lagged by 458 ms.
