# Memory of request bodies

## Problem

Bodies were limited in bytes, but not in number or in decoded size: `{},` is 3 bytes and decodes to 32, and a CSV row of commas takes
40 bytes for each. The limit on a CSV line did not apply to a row whose quoted cells hold line breaks.

## Decision

Arrays and rows are limited before they are decoded, and bodies over 16 KiB take one of a few slots. A semaphore weighted by size was not
built: a valid import's memory follows its rows and its response, and the registry serializes imports anyway. Small bodies take no slot,
so a revocation never waits for an import.

Peak resident memory of one node with `memory_mib: 512`, after eight concurrent requests of each kind, in this order. One run each.

| body | before | after |
| --- | --- | --- |
| 4 MiB of `{"cameras":[{},{},...]}` | 777 MiB | 141 MiB |
| 100,000 such entries | 777 MiB | 152 MiB |
| A valid CSV of 100,000 names of 100 characters, as a dry run | 777 MiB | 283 MiB |
| A CSV row of 2.4 million fields | 909 MiB | 283 MiB |
