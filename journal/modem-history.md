# Modem history

## Problem

Staff need each modem's monthly bytes and last 24 h, across failover and restarts, for 10,000 cameras that report once a second.

## Options

| option | outcome |
| --- | --- |
| etcd | Not built: one write per camera and minute is 167 a second, and every node mirrors all keys in memory. |
| Prometheus series | Not built: 30,000 modems times five figures, and the console would need another server. |
| The owner adds up increments | Not built: a new owner does not know what the old one had counted. |
| Versioned rows in Pebble, holding the agent's running totals | Chosen. The higher total wins, so copies merge in any order. |

Runs that are a day old, or beyond 64 per camera, are added to one row per camera. That bounds the rows of an agent that keeps restarting.

## Measurements

`go test ./internal/modemhistory -run none -bench Day -v`, with two threads on a busy 8-core machine. One node holds a whole day of 10,000
cameras with three modems, which is ten times a node's share in a cluster of 20.

| figure | value |
| --- | --- |
| Disk | 978 MB |
| Go heap; Pebble's cache and memtables are outside it | 14 MB |
| Collecting and storing one minute of all cameras | 367 ms |
| Reading one camera's day | 7 ms |
| Listing a month of all cameras | 102 ms |

## Time without contact

The up share was first taken over the reports that arrived, and a report arrives only while a modem is up: a cut of 100 s read as
91-100% up. Dividing by 60 alone would count lost reports, and those between two polls, as downtime. So a report also stands for the
seconds up to the next one, if that follows within 4 s. On real nodes, a cut of 100 s now reads 20% and 13% in two minutes, which is
100 s, and an uncut camera reads 100%. The reports of an owner's last 10 s are still lost in its crash, and count as downtime.

## Usage on the index nodes

The byte counts were pushed to all nodes, and listing a month decoded every row from disk: 102 ms for 10,000 cameras, so a second for 100,000. They are now an
[index table](index-nodes.md), in memory as flat lists, with the same rows on disk. Decoded maps were not built: 13 months would take about 5 kB a camera.
`go test ./internal/modemhistory -run none -bench Month` lists one month of 100,000 cameras with three modems and 13 months each.

That took 134 to 151 ms in three runs on a busy 32-core machine, with 332 MB of heap. The API then sorts the 300,000 modems, which was not timed at that size.

An idle camera sends its status every 20 s, which would have read as 16 s of downtime. Its heartbeats now repeat its last report.
