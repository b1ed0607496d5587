# Final figures of release 0.5

Every run of the last series, alternating with release 0.4 (56d60d96), with one new seed for each pair. All ran on 32 virtual AMD EPYC cores that ran nothing else, over loopback without TLS, with three replicas that sync their logs.
Steal is the CPU time that the host took during a run. No run was repeated to replace its result, and none had a safety violation.

The series with 0.4 measured 6724ca4c, and 25a6d331, which differs from it only in which tables a migration guards. [The later fixes](#the-later-fixes) were compared with 6724ca4c's product code.

**The host disturbed eight of the twelve runs, and those of 0.4 more.** So the ratios of the medians overstate the gain of 0.5.

## Saturation

`bin/quorate bench workloads/checkout.toml --saturate --duration 10 --seed SEED`, with SQLite, which does not sync its commits. Each commit ran its own benchmark code. The commit share was 1 in every run.

| Commit | Seed | Settled/s | p50 (ms) | p99 (ms) | Total CPU (µs) | Coordinator CPU (µs) | p50 of a begin; floor (ms) | Steal / wall (s) |
|---|---|---|---|---|---|---|---|---|
| 56d60d96 | 120101 | **14,788** | 23.2 | 39.6 | 1,506 | 486 | 2.22; 0.67 | 194 / 216 |
| 25a6d331 | 120101 | **21,956** | 28.3 | 49.0 | 1,095 | 360 | 2.89; 0.48 | 4 / 112 |
| 56d60d96 | 120102 | 17,004 | 26.2 | 46.6 | 1,379 | 425 | 2.59; 0.52 | 2 / 115 |
| 25a6d331 | 120102 | 14,934 | 27.6 | 47.2 | 1,457 | 511 | 2.81; 0.70 | 36 / 136 |
| 56d60d96 | 120103 | 13,910 | 28.0 | 49.2 | 1,613 | 512 | 2.79; 0.66 | 31 / 166 |
| 25a6d331 | 120103 | 22,798 | 28.4 | 49.6 | 1,050 | 349 | 2.93; 0.48 | 2 / 156 |

The medians, in bold, differ by a factor of 1.48, and the pairs by 1.48, 0.88 and 1.64. Every pair has one disturbed run, and that run lost.
The two undisturbed runs of 0.5 reach 1.29 and 1.34 times the rate of the one undisturbed run of 0.4, with other seeds. **The target of 1.5 is missed.**

## The Spring checkout

`scripts/bench-checkout --repeats 1 --modes quorate,prepared --parts rate,cpu,counts --seed SEED`. PostgreSQL and MySQL have fsync on, and the benchmark's code is the same in both commits.
Cells list the seeds 120201; 120202; 120203, with **the median in bold**. Steal was recorded only for a whole run, which measures undo records first and prepared mode second.

| Steal / wall (s) | 120201 | 120202 | 120203 |
|---|---|---|---|
| 56d60d96 | 491 / 207 | 204 / 201 | 67 / 191 |
| 6724ca4c | 218 / 206 | 3 / 187 | 30 / 193 |

| | Undo records, 56d60d96 | Undo records, 6724ca4c | Prepared mode, 56d60d96 | Prepared mode, 6724ca4c |
|---|---|---|---|---|
| Highest rate (/s) | 1,280; **1,820**; 2,370 | 1,450; 2,290; **2,280** | 1,280; 1,920; **1,640** | 1,350; 1,710; **1,610** |
| p99 at that rate (ms) | **206**; 406; 202 | 1,320; 103; **105** | **156**; 111; 294 | 157; 116; **133** |
| CPU of the services at that rate (ms) | 6.17; **5.64**; 4.61 | 6.40; 4.51; **4.55** | 5.41; 4.21; **5.02** | 5.64; 5.06; **5.35** |
| CPU of the databases at that rate (ms) | 6.34; **5.46**; 5.19 | 5.89; **5.29**; 5.25 | 7.17; 6.42; **6.50** | 7.18; 7.33; **7.24** |
| CPU of the coordinators at that rate (ms) | **1.12**; 1.13; 0.799 | 1.04; **0.733**; 0.732 | 1.49; **1.02**; 1.00 | 1.35; 1.19; **1.20** |
| PostgreSQL CPU, with phase two (ms) | 3.23; **2.81**; 2.57 | 2.91; 2.51; **2.75** | **3.82**; 3.19; 4.00 | 4.11; 3.65; **3.97** |
| MySQL CPU (ms) | 3.29; **3.02**; 2.58 | 2.94; 2.55; **2.73** | **3.50**; 3.06; 3.74 | 3.71; 3.32; **3.59** |
| Database round trips in phase one | **20.4**; 20.6; 20.4 | 20.5; **20.4**; 20.4 | **27.2**; 27.3; 27.2 | 27.2; **27.3**; 27.3 |
| Blocking waits for the coordinator | 6.29; 6.50; **6.31** | **6.33**; 6.36; 6.33 | 2.50; **2.46**; 2.46 | 2.37; 2.28; **2.36** |
| p50 of one wait (ms) | 1.33; **1.18**; 0.938 | 1.23; 0.979; **1.09** | 1.74; 1.39; **1.69** | 1.82; 1.43; **1.55** |
| Its floor (ms) | 0.653; **0.632**; 0.509 | 0.594; 0.540; **0.543** | **0.550**; 0.443; 0.640 | 0.610; 0.456; **0.548** |
| p50 at 320/s (ms) | 28.4; **24.2**; 19.4 | 23.2; 18.1; **20.8** | **26.4**; 20.6; 28.7 | 30.4; 24.5; **28.9** |
| p99 at 320/s (ms) | 40.0; **33.9**; 27.7 | 33.6; 27.6; **28.0** | 54.0; 29.7; **38.2** | **43.3**; 37.5; 47.5 |
| Committed | 68,496; 86,829; 101,799 | 91,642; 96,229; 94,291 | 69,959; 91,218; 86,580 | 70,356; 87,620; 78,769 |
| Rolled back or refused | 512; 584; 715 | 15,456; 679; 688 | 513; 672; 641 | 505; 648; 610 |

No outcome was unknown. The rollbacks are scripted declined payments, except 2 and 15 lock conflicts of 56d60d96.
In the first run of 6724ca4c with undo records, the services also refused 14,842 requests as overloaded, with HTTP 503. It was the only run whose search went up to 1,024 open checkouts. That limit gave 1,945/s in the search, and the reported step then gave 1,450/s.

## What the fixes cost

- **With undo records, no cost shows.** Round trips and waits are unchanged, and the ranges of the rate, the CPU and the latency overlap. The higher median of 0.5 is no gain: 0.4 had the best single run, and 2,260/s in [its own series](release-0.4-figures.md#the-spring-checkout).
- **Prepared mode has probably lost about a tenth of its highest rate.** The medians here differ by only 2%, and the ranges overlap, but 0.4 had more steal in every pair. Even so, the services of 0.5 took 4, 20 and 7% more CPU at that rate, the databases 0, 14 and 11% more, and the p50 was 15, 19 and 1% higher.
  Across series, the undisturbed run of 0.5 is 12% below the 1,940/s that 0.4 had in its own, while undo records reached their earlier rate in the same run. Round trips and waits did not rise. The cause was not traced.
- **The SQLite peak shows no cost relative to 0.4.** The median is 10% below the 24,473/s of [82029cb1](speed-work-0.5.md#saturation), but that is another series. The undisturbed run of 0.4 is also 7% below its undisturbed run there, where that pair differed by a factor of 1.33.
  A loss of a few percent, from the later fixes or from [the removed pacing](../decisions/runtime/path-delay.md#why-it-was-removed), would not show in these runs.

## The later fixes

The same Spring command alternated between 8f370e5d, which has the product code of 6724ca4c, and 840a3266, the release's last change of the product. Cells list the seeds 130201; 130202; 130203, with the median in bold. No run had a violation or an unknown outcome.

| | Undo records, 8f370e5d | Undo records, 840a3266 | Prepared mode, 8f370e5d | Prepared mode, 840a3266 |
|---|---|---|---|---|
| Highest rate (/s) | 1,710; **2,130**; 2,210 | **2,170**; 2,230; 2,040 | 1,540; 1,670; **1,610** | **1,610**; 1,750; 1,580 |
| p99 at that rate (ms) | 291; **105**; 103 | 259; 107; **109** | 374; 831; **419** | 123; 295; **125** |
| p99 at 320/s (ms) | 41.1; 27.8; **31.1** | **29.8**; 27.2; 31.5 | 47.7; 41.2; **43.1** | **43.0**; 38.8; 46.7 |

The host took 209, 31 and 18 s from the runs of 8f370e5d, and 18, 7 and 22 s from the others. The rates overlap, so neither a cost nor a gain shows.
The example has no upsert after an empty result and calls no procedure, so this does not time those new checks. The SQLite peak was not measured again.

## Not run in this series

The modes `none` and `seata`, so every ratio over them remains that of release 0.4. The part `page_reads` and `scripts/bench-jdbc`, so the additional keys of each validated read were not timed on a load of reads.
The time to open a connection, which now includes one more query. The fault workloads, the hot rows and the 1 ms link.
