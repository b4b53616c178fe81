# Commit interval and direct I/O

## Problem

Each frame is written twice in the cluster, within a CPU budget of about 3,000 µs per camera-second. A node with 667
camera copies must stay under 400 MiB, and each second of buffering is 125 MB.

## Measurements

`go test ./internal/store -run '^$' -bench Ingest -benchtime 1x`: one run of 6 s each, on ext4, on a busy 8-core VM. CPU
is for one copy and includes allocating the payloads.

| Cameras | I/O | Interval | CPU, µs per camera-second | Peak buffer | Longest wait |
| --- | --- | --- | --- | --- | --- |
| 667 | direct | 33 ms | 370 | 8 MiB | 53 ms |
| 667 | direct | 100 ms | 287 | 16 MiB | 127 ms |
| 667 | direct | 250 ms | 229 | 37 MiB | 304 ms |
| 667 | direct | 500 ms | 228 | 76 MiB | 615 ms |
| 667 | direct | 1 s | 237 | 145 MiB | 1,199 ms |
| 667 | buffered | 500 ms | 785 | 104 MiB | 856 ms |
| 1,143 | direct | 500 ms | 282 | 138 MiB | 661 ms |

## Decision

Direct I/O by itself cuts the cost by a factor of 3.4. This VM makes the first touch of a page expensive, so the gain
may be smaller elsewhere. Writes are 4 MiB, the cheaper of the two sizes in an early prototype. The staging buffer
asks for huge pages; that was not measured by itself.

CPU is flat from 250 ms on, so above that the interval only trades memory against [seeks](storage.md). The default is
500 ms. A commit starts early at a third of the buffer limit, so a node with little memory shortens the interval
itself. The buffer holds references to payloads that replication keeps anyway, and copies them only during the commit.

Two copies cost about 460 µs per camera-second, against the roofline's 250, which leaves out allocation.
