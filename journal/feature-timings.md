# Timing each feature with 10 and 100,000 cameras

## Problem

Gateways, callers' links, upload policies, share links, webhooks, layouts, selections and the management of agents had each been tested with a few cameras.
[The earlier benchmarks](interface-timings.md) had none of their routes, commands or pages.

## Method

`BenchmarkFeatures` in `test/api` and `npm run benchmark -- features` time them on three local nodes. A fleet that is only registered hides every list that grows with
use, so the large one also has a share link, a footage request, an override, a gateway camera and an ended call for each 100 cameras. Sixteen clients add those at once.
The figures here are single runs on a host with a load of 30 to 190 on 32 cores. [The manual](../docs/performance.md) has the final ones.

Nearly all single requests took the same time in both fleets. The findings came from setting the fleet up, and from a profile that ran longer than the request.

## Fixed

| finding | before | after | change |
| --- | --- | --- | --- |
| Two callers' links that were made at once could refuse each other. | The set-up failed with `name "Caller 100969" is already in use`. | No failure. | The name comes from the next ID. If another link has taken that ID meanwhile, the transaction starts again. |
| Every change of the registry rewrites one row conditionally, and all losers of a conflict repeated at once. | 100 links at once on three nodes: 1.3 s with 10 cameras, 3.2 s with 100,000. | 0.36 s and 0.41 s, on a less busy host. | A node's transactions repeat one at a time, in order. In virtual time, 50 links take at most 100 commits. |
| Any such change between two batches of a large import ended it with "another administrator changed the cameras". In a state, callers' links come all day, and the import takes 8 s. | Found by reading, and shown by a test. | The import goes on. | It plans each remaining batch again, and stops only if that gives other changes. |
| After an import had returned, its node stayed busy. The outbox read all audit events of the request for each of its 20 commits. | 60.7 core-seconds on the three nodes, until 15 s after the import. | 44.3, until 3 s after it. | It reads them once for each request. The cost was quadratic, and the read has a timeout of 50 s, after which it starts again. |
| The Sharing page drew every link. | 1,087 ms with 1,000 links, and 207 ms with one. | 393 and 326 ms. | It shows 50 at a time. |

A queue for all of a node's transactions was the first idea. It was not built, because an import would hold it for seconds ahead of a dispatcher's link, and without a quorum each waiting
request would add its own timeout. Only a transaction that has lost a conflict queues, and a large import never does.

## Left

| finding | figure | reason |
| --- | --- | --- |
| An import, or a change of all agents' settings, is linear in the fleet. | 7 to 9 s, and 11.7 s, for 100,000. | In an import, the X25519 keys take 6 of the first node's 30 core-seconds, and the rest is spread over the audit log, etcd and JSON. Both are rare. |
| A list of holds, and an export, read every `camera.update` event since their start to find former names. A move has that action too. | 93 to 205 ms after moves of 5,000 and 10,000 cameras. | A camera's `renamed_at` could skip the read, but releases before ee665e8 did not set it. |
| Each gateway's report, and the check for expired links, visit every gateway camera once a second, ended calls included. | Not measured beyond 1,000 ended calls. | Deleting ended calls whose footage has expired bounds it. |
| A search of a circle over 72 h took 2 to 4 s, and one of a box 16 to 35 ms. | Six cameras. | This looked like a regression. The synthetic vehicles drive in circles around the searched point, so no minute can be ruled out as the closest approach. |
| A call to an agent takes 125 ms on loopback. | `GET /cameras/1/agent-log` | That is about the 128 ms for which an owner collects the datagrams of an unwatched camera. |
| At a load of 300, a change of 100,000 cameras' settings stopped after 39,200 with a timeout of the voters. | Once. | It reports the count, and can be repeated. |
| Every command takes 35 ms to start. | `fieldcam --version` | The package initializers of etcd, the S3 client and others run first. None takes over 6 ms. |
