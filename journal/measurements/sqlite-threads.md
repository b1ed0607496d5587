# Threads and latency with SQLite

This continues [sqlite-service-cpu.md](sqlite-service-cpu.md). **No run reached 29,000 checkouts/s, and none is a `--saturate` run.** The figures are for `checkout.toml` over loopback, with the coordinators' fsync on and `synchronous=NORMAL`.
Variants are phases of 2.5 s that alternate within one warm run, and each value is one phase. Their switches and the monitor inflate the p99, so only the p50 is given.

## Where the latency is

| 11,000/s at scale 0.625, on 20 cores beside other work | p50 (ms) | Cores of the service loops |
|---|---|---|
| Unchanged | 26, 29, 27, 29 | 7.4 |
| No SQLite checkpoints, as a diagnosis | 26, 25 | 7.6 |
| Checkpoints synced in ranges of 128 KiB | 24, 27 | 7.5 |
| Branch calls without a frame interval; with 0.6 ms | 27, 39, 26; 26, 30 | 7.5; 7.3 |
| A: implied votes wait up to 8 ms | 34, 25, 26 | 7.3 |
| B: no schema version, checkpoint query or stack inspection, as an upper bound | 26, 27, 24 | 6.9 |
| C: undos that nobody awaits wait up to 150 ms | 28, 26, 25 | 7.3 |
| A, B and C | 25, 24, 21 | 6.7 |

I expected the disk, which also takes SQLite's checkpoints, to matter. It does not at this rate. **Six cores were idle, and each node had one thread that was 97% busy.** A begin took 2.9 ms, of which the sync is 0.7.
That thread's mean turn stayed below the 0.7 ms at which a node doubled its threads.

A node now adds a thread at 0.35 ms if the step is only one thread, and gives it up only if the others would stay below 75%. With that, `flash_sale.toml --scale 0.25 --reservable` passed on 32 cores, at a p50 of 19 ms and a p99 of 30.
An earlier run of that hour had 25 and 83 ms in its control phase. They are single runs, of builds that differ in other changes too.

None of A, B and C was built. B removes checks that are needed, so only a part of its 7% is available. C leaves rolled-back rows visible for longer, for about 1%.

## The number of threads on 32 cores

There is one run for each block of rows. All had the cache of 16 MiB that is rejected below. A wait is the mean number of threads in run queues.

| Service loops | Threads per node | Rate | p50 (ms) | With A, B and C | Wait of the loops; of the nodes | Steal (cores) |
|---|---|---|---|---|---|---|
| 24 | 2 | 20,000 | 66, 81 | 57, 47, 42 | 4.2; 1.1 | 0.6 |
| | 4 | 20,000 | 73, 122 | 61, 57 | 5.7; 3.1 | 0.5 |
| 18 | 2 | 22,000 | 48, 49 | | 0.4; 0.3 | 1.1 |
| | 2, each service loop on its own core | 22,000 | 49, 41 | 51, 38 | 0.1; 0.2 | 1.2 |
| | 4 | 22,000 | 122, 96 | | 1.7; 2.2 | 1.5 |
| | 4, each service loop on its own core | 22,000 | 68, 61, 54 | 57, 47 | 0.3; 3.0 | 0.9 |
| **18** | **3** | 20,000 | 36, 35 | 41, 32 | 0.8; 0.8 | 0.2 |
| | 3 | 24,000 | 41, 39 | 31, 31 | 0.8; 0.8 | 0 |
| | 3, each service loop on its own core | 24,000 | 39, 40 | 60, 35, 33 | 0.2; 0.7 | 0 |

With more threads, they queue although five to eight cores are idle. The benchmark therefore has 18 service loops on 32 cores, and gives each node six processors, and so three loops. **That is a change of the benchmark, not of the product.**
The first block was also the first run on a new machine, and the blocks differ in steal, so part of their difference may be the host's.

At 24,000/s the service loops took 15.9 cores, the nodes' loops 7.2, and the log, call and load threads 2.7. At those costs, 29,000/s need 31 of 32 cores.

## A larger page cache is slower

Reads that miss SQLite's default cache of 2 MiB are 1.1% of the services. I raised it to 16 MiB, and the shortened `database_outage.toml` then did not drain at all.
SQLite's own code in commits rose from 4.2% to 10.3% of the profile of a drain. My explanation, from memory of its source, is that a commit scans the whole cache after a page split has renumbered pages, which happens once deletions have freed some.
The default is back. The benchmark keeps `temp_store = MEMORY`, because statement journals in files were about 6% of phase two under the audit's triggers.
