# Typed times and durations

## Problem

Staff typed `9am`, `yesterday 14:00` and `7 years`, and were refused. These values select holds and set deletion, so a wrong reading is
worse than a refusal.

## Options

Two libraries were run on 31 texts.

| option | outcome |
| --- | --- |
| `olebedev/when` | Wrong answers with no error: `12am` is noon, `1/2/2027` was 1 March, and `2027-1-28` is 01:28 today. |
| `araddon/dateparse` for the whole text | No relative forms. It reads `12:30 am` as 30 December, and `1405` as a year. |
| `dateparse` for the calendar date alone | Chosen. Parsing with both orders of day and month detects ambiguity, and each word must belong to the result. |
| A JavaScript library as well | Not built: the console has no third-party source, and two parsers would disagree. It calls the node's. |

The time of day goes through `time.Parse`. Durations use a table of units, since `time.ParseDuration` ends at hours. A year of 365 days
would delete seven-year footage up to two days early, so months and years take their longest calendar length.
