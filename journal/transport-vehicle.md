# Transport: a vehicle's modems

## Problem

Three cameras on two modems of 2 Mbit/s, after a 20 s outage, had 42.6% of frames on time of a possible 67.8%, at 1.36 times the bytes
(`shared-vehicle` in `bondlab`). Each sender saw the others only as a slower link.

## Options

| option | outcome |
| --- | --- |
| Treat the other cameras as [cross traffic](transport-cross-traffic.md) | Built, for separate agents. On the same links as the next row: 64.9% and 1.15 times the bytes, with no priority for a watched camera. |
| One packet log per modem, replayed by each sender against its own acks | Chosen: 65.9% and 1.10. |
| One estimator per modem, fed by all sessions | Not built. Sessions have different clocks and nodes, so one slow node would distort every camera's estimate. |

Priority needs no scheduler above the senders. One that must give way fills the queue to half the target, and the other never lets it drain that
far. No sender wakes another, so each is still driven by its own deadline.

## Faults found on the way

| fault | fix and its gain |
| --- | --- |
| One fair-queueing counter for all classes: the watched camera's bytes erased the others' difference (332 against 621 kbit/s). | A counter per class: within 15%. |
| A session that started behind another's queue took it for base delay, and starved that camera. | It borrows the others' base delay until it finds the link idle: 69% to 100% on 2 x 600 kbit/s with low-rate video. |
| After a step in delay, the first sender to raise its base delay starved the rest. | A starved sender gets 100 ms of idle link: 93.2% to 96.9%. Without the borrowing it reached only 85% in the row above. |

## Unmetered interfaces

A metered path gets a 400 ms penalty, so the existing overflow rule sends on it only the tail of a long live backlog. Backfill needed its own rule, since it
fills every idle path. Excluding cellular whenever any unmetered path works would let a weak Wi-Fi signal hold up the recording, so the exclusion needs 1.5 times the live rate.
