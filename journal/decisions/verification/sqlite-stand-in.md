# Configuring SQLite as the stand-in for 120 databases

Status: current.

## Problem

40,000 checkouts per second are 160,000 local commits, 1,333 in each database, on the disk that also
takes the coordinators' fsyncs. That disk writes 0.5 to 1.2 GB/s. With `synchronous=NORMAL` a commit
does not fsync, so the first guess was that SQLite costs only CPU. But a checkpoint syncs the whole
WAL, so every page of every commit reaches the disk.

## Disk traffic

Plain JDBC without Quorate: read a row, update it, insert an 80-byte undo row, commit, and delete the
undo rows after every 20 commits. 8 threads, 32 files of 400,000 rows, 3 s per run, on a shared
32-core virtual machine. Only the first row was run twice, so trust the byte counts and treat the
other columns as noise below 1.5x.

| Page size | Checkpoint after pages | Other | Branches/s | CPU per branch | Disk bytes per branch |
|---|---|---|---|---|---|
| 4096 | 1,000 (defaults) | | 55,957 and 54,005 | 51 µs | 11,860 |
| 4096 | 10,000 | one connection | 104,064 | 42 µs | 9,490 |
| 1024 | 1,000 | | 70,401 | 47 µs | 5,940 |
| 1024 | 4,000 | | 136,917 | 37 µs | 4,670 |
| **1024** | **20,000** | | 172,084 | 43 µs | 2,920 |
| 512 | 20,000 | | 134,082 | 52 µs | 2,650 |
| 1024 | 20,000 | one connection | 151,944 | 48 µs | 2,870 |
| 1024 | 20,000 | one connection, 16 MB cache | 169,654 | 39 µs | 2,920 |
| 1024 | 20,000 | `mmap_size` 256 MiB | 69,957 | 81 µs | 2,510 |

The defaults would need 1.9 GB/s at the target, and the chosen setting needs 0.47 GB/s.

Two guesses were wrong. A second connection for phase two empties the first one's page cache with
each write, but sharing one connection gained nothing measurable. `mmap_size` doubled the CPU time
when two connections wrote.

## Checkpoint stalls

A rare checkpoint is a long one, and SQLite runs it inside a commit. The same commits, open-loop at
1,333 per second and file, with the variants side by side in one process (3 files each), three runs
of 21 s at a load average of 60 to 70. A checkout has four branches, so its p99 is about the p99.75
of one.

| Variant | p99, ms | p99.75, ms |
|---|---|---|
| Defaults | 11.4, 11.0, 13.0 | 18.6, 15.7, 23.8 |
| 1 KiB pages, automatic at 20,000 pages | 1.0, 1.1, 0.6 | 31.2, 37.9, 28.4 |
| 1 KiB pages, background at 8,000 | 0.5, 0.5, 0.5 | 3.7, 2.4, 3.0 |
| **1 KiB pages, background at 20,000** | 0.5, 0.5, 0.5 | 1.2, 1.4, 1.4 |

`SqliteCheckpointer` copies the WAL twice while commits continue, and a third time, now with little
left, while it holds the writers' connection. Without that last pass the WAL would never restart.

An end-to-end comparison of these variants at 8,000 checkouts per second showed nothing: on the busy
machine, p99 varied ninefold between consecutive steps of one variant.

These settings belong to the benchmark's databases. They change neither durability nor Quorate.

## Thread wake-ups

The threads of this section now serve only database servers and shared files; see
`journal/decisions/verification/service-event-loops.md`.

In a profile of the service processes, SQLite took 35 to 38% of the CPU, context switches and
wake-ups 13 to 19%, phase two 6 to 10% and HikariCP 5%. A branch passes through up to six threads.

Load and services in one process, 8,000 checkouts per second at scale 0.2, three alternating rounds
at a load average of 50 to 87. CPU per checkout follows the machine's load, because a busier machine
batches more, so the table also divides it by that of the unchanged coordinators in the same run.

| Variant (cumulative) | CPU per checkout, µs | Over the coordinators' | Context switches per checkout |
|---|---|---|---|
| A frame per event loop turn, 32 carrier threads | 862, 883, 897 | 1.73, 1.98, 1.67 | 8.5, 9.4, 9.6 |
| Busy connections send a frame every 0.5 to 1 ms | 938, 822, 1,011 | 1.59, 1.75, 1.50 | 9.3, 8.0, 9.8 |
| Arrivals start in bursts 0.5 ms apart | 1,101, 743, 1,108 | 1.67, 1.60, 1.80 | 12.5, 7.1, 12.2 |
| 8 carrier threads | 798, 695, 821 | 1.43, 1.30, 1.40 | 6.0, 4.8, 6.0 |

Fewer carrier threads gained in every round, because a carrier that finds more work does not sleep.
The service processes now share carriers for 3/4 of the processors (12 each on 32 cores), which
leaves room for 40,000 checkouts per second; that exact count was not measured. With `--database-
sync full` a commit blocks its carrier in fsync, so the default count stays.

Paced frames gained about 10% by the ratio and nothing in absolute terms. They are kept on that weak
evidence, and because packets are the scarce resource between machines. Bursts of arrivals gained
nothing and were dropped.
