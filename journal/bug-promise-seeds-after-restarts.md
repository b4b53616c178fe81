# Two promise seeds fail after restarts

- **Found by** `test/promises`, in seeds 990001 to 990020 at `-scale 0.25`, on a busy machine. Both are open, and no fix was attempted.
- **990017**, in 3 of 4 runs: all five nodes are killed, and one returns with an old disk. Three seconds after the last restart, a replay
  reports 14 to 38 acknowledged frames as `unavailable`. The final replay has them. The cause is unknown.
- **990020**, in its only run: three restarted nodes wait for the fourth, and five replays fail. The cause is unknown.
