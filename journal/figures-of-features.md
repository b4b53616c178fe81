# Figures of the features before the last measurement

The manual gives only the current release's figures. These are the ones that it had until commit ce968aa3. They come from several earlier commits, which each section or the
[earlier figures](figures-8e56d09.md) name.

Some were not measured again: the archive's, the ingest of one real disk, the delay of a webhook, the gateway with `GOGC=300`, an alert on a narrow link, and three of the caller's networks.
The browser's figures below come from quieter hosts than their successors. The last run on a quiet host had neither ffmpeg nor Chromium, because their installation failed, and the host that had
them ran at a load of up to 370 on 32 cores. A first round there, at the normal priority, was abandoned: an import took 43 s instead of 8, and blocked UDP left 88 to 90% of the frames on time.

## Gateway

`go test ./test/gateway -run - -bench . -benchtime 1x` gives one [gateway](gateway.md) 500 cameras of 1.5 Mbit/s with 2 s GOPs, on loopback, and watches 100 of them.
Every camera's measured period was saved whole. It then kills the gateway while a second one runs, and times the last of the 100 pictures.
This is one run, with the spools on tmpfs, on 32 Xeon cores that it shared with work of a lower priority.

| source | cores | memory, MiB | gateway to viewer p50 / p99, ms | pictures shown live, % | picture after the gateway's death, s |
| --- | --- | --- | --- | --- | --- |
| RTSP pull | 5.5 | 387 | 9 / 28 | 99.97 | 5.7 |
| RTMPS | 4.8 | 369 | 7 / 16 | 99.98 | 2.3 |
| SRT, including 120 ms of latency | 7.6 | 553 | 166 / 181 | 99.96 | 2.6 |
| WHIP, in a run of its own | 6.0 | 742 | 11 / 46 | 100 | 4.7 |

For a push, the last column depends on the encoder. These reconnect within 2 s of noticing the loss; ffmpeg needs 5 s to notice it over SRT.
With `GOGC=300` in its environment, the gateway took 4.2 cores for RTSP and 4.5 for RTMPS, and 690 MiB.

## A caller's phone

`node test/browser/caller-benchmark.js` sends 720p from Chromium through an emulated network to a wall in another Chromium, on a shared host of 32 cores.
Times from consent are of 20 calls, with a camera that opens at once and no permission prompt. The load average was about 100.

| network | consent to the first picture, median / longest, ms |
| --- | --- |
| Loopback | 710 / 1,067 |
| 3 Mbit/s, round trip of 80 ms | 939 / 1,178 |
| 1 Mbit/s, round trip of 200 ms, 2% loss | 1,574 / 2,082 |

The next table starts from the second network, and covers 40 s after the event, in two runs. The age is read from the pixels at each refresh. No refresh showed LIVE on a picture older than 1.5 s.

| event | age p50 / longest, ms | LIVE, % of the time |
| --- | --- | --- |
| None | 142-180 / 224-733 | 100 |
| 2% loss each way | 240-261 / 363-563 | 100 |
| 10% loss each way | 436-442 / 807-1,038 | 100 |
| The rate falls to 300 kbit/s, behind a queue of 300 kB | 433-645 / 4,213-4,272 | 82-87 |
| The delay grows to 1.8 s each way | 2,760-2,892 / 5,305-6,509 | 19-21 |
| The network changes, or starts to block UDP, or the gateway dies | 120-140 / 2,900-3,060 | 95 |

## Working an incident

| command | result |
| --- | --- |
| `go test ./test/agent -run '^$' -bench TalkDelay -benchtime 1x`: from the capture of speech to the agent's output, with 20 emulated agents, on a busy host | 125 ms at the median and 180 ms at p99 on the links of `three-modems`. Those of `weak-coverage` and `handover` add up to 10 ms. At least 99.99% was played. |
| The same with `-bench TalkThroughTakeover`: speech that is lost when the camera's owner fails, in six runs each | 0-40 ms for a watched camera, 0-80 ms for an unwatched one, and 80-720 ms for an idle one. |
| `go test ./test/api -run '^$' -bench ShareLinkRevocation -benchtime 40x`, on a busy host | A stream ends at most 211 ms after the revocation, and 204 ms after the expiry. |
| `go test ./test/api -run '^$' -bench Burst -benchtime 1x`: one user sends 1,000 replays or 200 exports to one node, in three runs on a busy host | None is refused. Another user's replay takes 27-94 ms at the median meanwhile, and an export 70-166 ms. |

An alert reaches a webhook's receiver in 24 ms at the median and 39 ms at p99, on nine local nodes with 20 alerts a second ([method](webhooks.md)).

## Upload on demand

`fieldcam sim scenarios/on-demand.json`, with its own seed and two others, on a busy host of 32 cores. No run had a violation.

| measure | result | target |
| --- | --- | --- |
| An idle camera's rate | 1.97-2.03 kbit/s | 3 |
| Join to live, p50 and p99 | 275-363 and 625-1,221 ms | 500 and 2,500 |
| Watched frames on time | 99.89-99.99% | 99 |
| Position age at the consoles, p99 | 2.1-2.2 s | 4 |
| Alert to the consoles, p99 | 124-162 ms | 500 |
| A request's time over what the links allow beside live video | 0.92-0.98 | 1.4 |

| command | result |
| --- | --- |
| `go test ./test/networks -run '^$' -bench IdleRate -benchtime 1x`: the kernel's counters on a real agent's three modems | In three runs, 1.8 kbit/s over IPv4, 1.9-2.0 with 5% loss, 2.3-2.4 over IPv6, and 2.3-2.4 over TLS. TLS over IPv6 takes **2.9-3.5**. |
| The same with `-bench RequestFromBacklog`: one minute out of 12 hours, over 6 Mbit/s | It has replayed after 18.1 s, 1.21 times the links' time for its payload. The agent's peak RSS is 66 MiB, against 65 with a backlog of 10 minutes. |
| `fieldcam sim scenarios/idle-fleet.json`, three runs on 32 quiet cores: 10,000 idle cameras on three nodes | 0.75-0.79 cores in all. The nodes' RSS is 275 MiB above that with the cameras only registered, and 590 MiB above that of an empty cluster. |

## Video wall

`npm run benchmark -- wall weak --minutes 1`: nine 720p tiles in Chromium with no GPU, one run on a busy host.

| links | frozen, % | pictures a second per feed | cores | MiB |
| --- | --- | --- | --- | --- |
| loopback | 0.2 | 29.3 | 3.2 | 1,037 |
| weak, where the simulator gives 2.0% | 1.4 | 20.2 | 2.2 | 1,105 |

`npm run benchmark -- tiles --minutes 0.4`: low-rate tiles of 360p and 15 frames a second over the links of `three-modems`, in Chromium on 8 quiet cores with no GPU. Three runs of commit 7b0d7da3:

| tiles | live, % of the time | picture age p99, ms | pictures a second per feed | cores |
| --- | --- | --- | --- | --- |
| 36 | 100 | 980-986 | 15.0 | 2.7-2.9 |
| 64 | 100 | 973-1,017 | 12.5-13.4 | 4.0 |

## Incident log

With a million events, 4,000 cameras, three local nodes and a warm cache, the slowest kind of search takes 74 ms over HTTP at the
median of 15 requests, and 96 ms at most.

## Alerts and map

`npm run benchmark -- alerts map`: Chromium with no GPU, on 8 shared cores. An alert is timed from the agent's socket to the
banner, 100 times, while 599 more connections follow the alerts. The map's units come from a synthetic camera list.

| figure | result |
| --- | --- |
| alert to screen, p50/p99 | 41/63 ms |
| the same with 1,500 kbit/s of video on a link of 400 | 172/200 ms |
| map with 2,000 moving units, the most that it draws singly (commit b55afac9, a busy host of 32 cores) | 60 frames/s |

## Storage

`go test ./internal/store -run '^$' -bench NAME -benchtime 1x`, on 8 shared cores. Spinning disks are emulated.

| benchmark | result |
| --- | --- |
| `Ingest`, 215 MB/s to one real disk | No frame refused; 138 MiB of buffers. |
| `SpinningDisk`, 150 IOPS, saturated by readers | No frame refused; longest wait 820 ms; 126 seeks per replayed minute. |
| `RetainedFootage`, a synthetic 72 h index | Restart 0.9 s, seek 4.8 ms at p99, heap 19 MiB as for 1 h. On one spinning disk 1.8 s and 88 ms. |
| `fieldcam export` of one hour (676 MB) | 4.4 to 6.1 s, and 32 MiB more node memory. From one spinning disk, at least 50 s, computed from its seeks. |

An agent uploads an hour's backlog with a peak RSS of 47.4 MiB, against 46.6 with none
(`go test ./test/agent -run '^$' -bench DrainBacklog -benchtime 1x`).

## Archive

`go test ./internal/PACKAGE -run '^$' -bench NAME -benchtime 1x -timeout 0`, with versitygw on a busy host of 32 cores. Nodes have 500
cameras and the replicas of 500 more. Each figure is from one run unless it is a range.

| benchmark | measure | result | target |
| --- | --- | --- | --- |
| `recording`, `ArchiveOnSpinningDisks`: three nodes, each with eight emulated disks | Capture to archived, p99 | 9.1 min, with no frame refused | 12 min |
| | A lost node's footage has two copies or is archived | **10.3 min** | 10 min |
| `sim`, `ArchiveCost`: real processes, objects of 30 s | Added CPU of a node | 0.18 to 0.36 cores | 0.6 |
| | Added peak RSS | **111 to 274 MiB** | 128 MiB |
| | Live delay without and with the archive, p50 and p99 | 86 and 478 ms in both | no change |
| `archive`, `ArchivedFootage`: a synthetic index of 16 cameras on an emulated disk, for 1 and 365 days | First frame of an object that is not cached, without the API, p99 | 81 and 248 ms | 300 ms |
| | Opening the index; Go heap | 109 and 108 ms; 0.25 and 0.27 MiB | equal |

These runs did not read frames back before eviction, which downloads all footage twice. Unsent parts take at most 70 MiB; the figures above were measured with 105. The peak RSS without an archive varied by 500 MiB between runs, so the added memory is uncertain; the higher
figure includes replaying all footage. In a second pair of runs, on an overloaded host, the delay was 131 and 1,237 ms without the archive,
and 152 and 1,180 ms with it.

## Console

`npm run benchmark`: Chromium, 720p, software decoding.

| figure | p50/p99, ms |
| --- | --- |
| click to first picture | 60/64 |
| encoder output to screen, loopback link | 79/95 |
| seek | 111/177 |

`npm run benchmark -- views`, medians of 5 in ms, on commit b55afac9. The host's load of 70 to 130 on 32 cores outweighs the fleet's size:

| registered cameras | camera list | load to live picture | search | slowest administration page | slowest other action |
| --- | --- | --- | --- | --- | --- |
| 10 | 603 | 657 | 45 | 308 | 119 |
| 4,000 | 374 | 439 | 54 | 259 | 133 |
| 100,000 | 511 | 619 | 70 | 353 | 664 |

## Commands and API

`go test ./test/api -run '^$' -bench Interfaces -benchtime 5x` times 40 routes and commands. Means in ms, on commit b55afac9 and a busy host of 32 cores:

| registered cameras | import | `camera list` | `GET /cameras` | `status` | slowest other |
| --- | --- | --- | --- | --- | --- |
| 10 | 63 | 62 | 1.1 | 57 | `retention set`, 117 |
| 4,000 | 443 | 95 | 13 | 49 | `user add`, 120 |
| 100,000 | 8,075 | 1,330 | 277 | 55 | `camera list --json`, 825 |

The whole list is built for each request. With 100,000 cameras, a page of 50 takes 7 to 21 ms.

`go test ./test/api -run '^$' -bench Recordings -benchtime 3x` and `npm run benchmark -- recordings --minutes N` use
synthetic footage of one small picture and one position a second, so they show no cost per byte. In ms:

| recording | timeline | replay/export a minute | replay/export all | `position track`, 24 h | `position search` | console: load to replay |
| --- | --- | --- | --- | --- | --- | --- |
| 10 min | 1.7 | 4.8/18 | 5.9/22 | 68 | 56 | 462 |
| 72 h | 4.2 | 3.5/17 | 1,648/1,857 | 1,133 | 288 | 362 |

## The TLS fallback

`go test ./test/networks -run - -bench 'OneModem|BlockedUDP|NodeFault' -benchtime 1x` runs six real agents with 1.5 Mbit/s of video
on emulated links of 5 Mbit/s, with a round trip of 80 ms and 1% loss in each direction. These are two runs on a shared machine of 32 cores.

| case | on time, % | delay p50 / p99, ms | peak picture age, s |
| --- | --- | --- | --- |
| One modem, UDP | 100 | 109 / 227-229 | 0.4 |
| One modem, TLS | 100 | 112 / 339-351 | 0.6 |
| One modem, TLS where the agent may not use BBR | **68-71** | 880-893 / 1,843-1,880 | 3.2-3.4 |
| UDP blocked and unblocked every 12 s, beside a modem of 3 Mbit/s | 100 | 107-109 / 250-257 | 0.5 |
| The same beside a modem of 1 Mbit/s | 100 | 109-112 / 820-859 | 1.2-1.3 |
| The same with no other modem | 97.3 | 112-113 / 1,664-1,691 | 2.0-2.1 |
| TLS alone; the owner or the edge is killed | 100 | 110-113 / 363-474 | 0.6-0.8 |
| TLS alone; the owner or the edge hangs | 100 | 110-112 / 932-968 | 1.1-1.2 |

TLS carried the video at most 1.9 s after a block. UDP carried it again within 2.4 s in four of the six runs, and within 2.9 and 5.3 s in the
others. TLS sends 4% more bytes than UDP. With 40 watched cameras, each cost the nodes 0.74% of a core over TLS and 0.35% over UDP, and an idle
connection took 57 KiB.
