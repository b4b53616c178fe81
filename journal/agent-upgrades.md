# Upgrading agents, and getting back

## Problem

An upgrade took a visit to each of 4,000 vehicles. A remote one can take all of them off the air at once, and the nodes that distribute it are
reachable from the internet. The agent has no root, loses power at any moment, and is often out of coverage.

## Who undoes a bad release

Only the last option was built. The others failed on paper.

| option | outcome |
| --- | --- |
| Replace `/usr/bin/fieldcam`, with `go-selfupdate` | It needs root or a writable `/usr`, and fights `dpkg`. The library swaps by two renames, so a power cut between them leaves no executable. It has no trial. |
| The new release judges itself | One that crashes before `main` or hangs never gets to it. |
| The package's executable counts starts, and then calls `exec` | It cannot see a hang, cannot tell a crash from the ignition key, and needs a service manager for the way back. |
| A parent only for the trial | It either stays, or costs a second gap in the recording. Each further upgrade without a restart would add a generation. |
| The package's executable is the parent of every downloaded release | Chosen. An agent that has never been upgraded has one process, as before. |

Each release has its own directory, and the swap in either direction is one atomic replacement of `state.json` by `renameio`. The parent costs 29 to 37 MB of resident
memory, of which 9 to 12 MB is anonymous and the rest is clean pages of its executable. Unmapping its code after the child's start saved 3 MB.

The signatures are minisign's, from `aead.dev/minisign`: one Ed25519 key, a password format, and an independent tool. TUF would add roles and expiry, which need a clock
that vehicles lack and a publisher who signs again on a schedule. The signature covers a manifest, not the file, so an agent refuses a wrong key after
under 1 kB and not after 23 MB, and the version and platform are signed too. The executable of 72 MB compresses to 23 MB, in 6 s.

## No coverage, or no networking?

From the inside, a release that cannot reach the cluster looks like a tunnel. A timeout that fails the release would stop rollouts in every rural county, and
none would strand the vehicle. So the timeout only returns to the previous release, as a control. The new one fails if the old one streams within 15 s, twice in a row.
The first design added up the time without streaming. On paper, a vehicle with 40% coverage would then time out in every trial, and sooner or later have coverage at two
returns in a row. Only unbroken silence counts now.

The spool must be readable after a return. Converting it back would have to be done by the release that has just crashed. Instead the running release asks the new
executable which format it writes, and refuses one that it cannot read. A new format takes two releases.

## Where the files are

etcd is mirrored by every node and copied into every backup. The archive is optional. The recording store has retention and ownership by camera. So each node has a plain copy in its
state directory, and the owner of a camera reads its own disk. A node sends one copy at a time at 105 Mbit/s, and the others pick their sources at random.
Progress travels in the cameras' statuses. A rollout is one row, written once for each stage.

## What testing found

| finding | change |
| --- | --- |
| A typo in the vehicle file, which a reload had refused, kept both releases from starting. The vehicle recorded nothing until a visit, and the rollout showed `waiting`. | No switch unless the stored files load and equal the running configuration. |
| A parked camera passed its trial without video. The first design allowed that on purpose, so that a release could repair a source. It let a stage pass on no evidence. | No switch until a camera streams. |
| A hung release cost 52 s of recording at a trial of 20 s, and would have cost 5.5 minutes at the default. | A release that does not report or record ends after 20 s, and a hung one is killed at once. |
| The return waited for the viewer of the very camera that had lost its video. This was found by reading. | Only a camera that streams delays it. |
| The reason for a crash became `exit code 2`, because Go has one crash output, which the saved log took over. | The parent reads the saved log's crash file. |
| A new offer interrupted a report of progress, which was then sent twice, in one of ten runs under load. It could as well have been omitted. | A report ends only with the agent. |
| The audit log had an extra event for each start, recovered from the commit, because no event matched that of the commit. | One event for the rollout, beside one for each camera. |

## Measurements

All were taken on one 32-core machine that other work kept at a load of 50 to 250, so the times are upper bounds.

| what | result |
| --- | --- |
| 30 agents, 3 nodes, links with 3% loss and 50 ms of round trip; a wrongly signed release, one that crashes, and then the real executable, with 7 kills of each agent and a node that returns with an empty disk | Two whole runs, before and after the changes above: all 30 were upgraded, in 6 min 46 s and 7 min 9 s. Of 130,571 and 141,138 frames, all 122,935 and 133,278 that an agent was surely running to receive were recorded once. 688 and 676 others fell into the 240 or more restarts. A run in between was cut off at 28 of 30 by a limit of 590 s on its command. |
| The gap in the recording at a switch, with a keyframe each second | 743 and 779 ms. 118 to 123 ms lie between the stop and the new agent's first report, including the hash of the executable. |
| A download of 23 MB on those links | 27 s for the one unwatched camera whose log was read. A watched one got 75 kB/s, which made the two cameras in use the last by minutes. |

The check of the frames fails when the crashing release also deletes segments.

## Not done

- An agent that reads standard input is skipped. A new process would start in the middle of a picture.
- A trial judges neither the picture nor the sound, and a camera that defers its upload does not show that the release can upload.
- A signed release cannot be revoked, except by replacing the key on the vehicles. A compromised node can install any newer signed release, and can withhold one.
- The package's test does not run systemd itself, so the unit's sandbox was only read, not exercised.
