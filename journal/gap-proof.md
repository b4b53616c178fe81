# What proves a gap's state

## Problem

The timeline is signed into exports, and several of its rules presumed. These results are from real agents and three nodes, at 10 frames/s
except for the overflow.

| steps | 8e56d09 | now |
| --- | --- | --- |
| An offline run on a read-only spool, between two normal ones | `never_captured` | `unknown` |
| All nodes restart | 100 ms `unknown`, with no frame missing | No gap |
| An offline agent is restarted within 0.7 s | `saved` | 0.69 s `unknown` |
| An offline spool overflows for 6 s, and the agent stays off for 10 s | 16.4 s `lost` | 6.2 s `lost`, 10.0 s `unknown` |
| An agent is killed 10 s after its source ended | 1.25 s `lost` | `unknown` |

## Decisions

| question | chosen | rejected, by reasoning and not built |
| --- | --- | --- |
| Time between runs | Always `unknown`. Stored idle records are ignored. | Refusing to capture without a saved start gives up live video on a failed card. A marker in memory-backed storage ends with the boot, and a vehicle reboots between runs. |
| Two runs numbered together | One unused sequence splits their spans. | A run ID in each span changes the index, the segment tables and the messages between nodes. |
| One run in two incarnations | A step of at most 1.75 mean frame intervals hides no frame. This also corrects stored footage. | An exact record from the agent helps only new agents. |
| Borders of a loss | The same step. A fixed 100 ms covered two waiting frames at 25 frames/s. | |
| Missing sequences | `lost` only for main video with measured times, and only if their number fills the time. | The camera's report lists no audio backlog, so missing audio needs a loss record. |
| Two devices with one key | No pause is `never_captured`, and no missing sequence is `lost` without a loss record, before the rotation of that key. The ownership record keeps that time; a first version forgot the other device at its approval. | A device ID in each span says who paused, but not whether the other one, which is offline, captured. |
| Pauses below 2 s | The agent reports them as events. | Splitting spans by frame rate depends on the order in which frames arrive. |

## Wrong guess

Pause events seemed unrelated to loss records. The evidence model then failed in 2 of 40 seeds: at shutdown, deleting the acknowledged
event's segment made room for one frame, the spool no longer counted as full, and the note of its other 36 unwritten frames was erased.
The note is now made after a job's writes are planned, and 60 seeds pass.

## What remains

- The frame interval is a mean over two spans, and positions lower it. At 1 frame/s with GPS, or far below the mean rate, a restart of
  all nodes can still leave one interval `unknown`.
- An offline agent with a full spool reports no pause, to keep the events' space for alerts.
- A timeline reads the events in its range. The cost with thousands of pauses is not measured.
