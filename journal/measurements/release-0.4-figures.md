# Final figures of release 0.4

Every run of the last series, with the misses. All ran on 32 virtual AMD EPYC cores that ran nothing else, over loopback without TLS, with three replicas that sync their logs. SQLite does not sync its commits.
Steal is the CPU time that the host took during a run. No run was repeated to replace its result, and none had a safety violation.

The release's product code is that of 3ce3a511. The earlier 9145a819 has the shorter backlog batches that were then withdrawn, and 49152f26 also has the withdrawn frame interval.

## Saturation against release 0.3

`bin/quorate bench workloads/checkout.toml --saturate --duration 10 --seed SEED`, with SQLite, in three alternating pairs. Each commit ran its own benchmark code.

| Commit | Seed | Settled/s | p50 (ms) | p99 (ms) | Total CPU (µs) | Coordinator CPU (µs) | p50 of a begin; floor (ms) | Steal / wall (s) |
|---|---|---|---|---|---|---|---|---|
| 5c106b41 | 104201 | 4,628 | 29.7 | 47.7 | 2,761 | 852 | | 159 / 177 |
| 3ce3a511 | 104201 | 14,418 | 27.0 | 46.3 | 1,520 | 481 | 2.60; 0.67 | 107 / 152 |
| 5c106b41 | 104202 | 8,367 | 30.0 | 46.4 | 2,127 | 570 | | 6 / 159 |
| 3ce3a511 | 104202 | **18,502** | 27.8 | 49.4 | 1,307 | 394 | 2.74; 0.58 | 3 / 111 |
| 5c106b41 | 104203 | **8,309** | 30.8 | 47.8 | 2,143 | 581 | | 4 / 117 |
| 3ce3a511 | 104203 | 19,516 | 27.4 | 46.8 | 1,252 | 380 | 2.70; 0.49 | 13 / 157 |

The medians, in bold, differ by a factor of 2.2, and the pairs by 3.1, 2.2 and 2.3; steal distorts the first. **The target of 3.5 is missed.**
The [previous series](peak-rate.md) had a median of 17,618/s, which is within this one's range, so no gain over it is shown.

## A shortened database outage

The full `database_outage.toml` was not run. This copy blocks both databases for 100 s instead of 600, and continues the load for 60 s afterwards instead of 200.

```
sed -E 's/duration_s = 840/duration_s = 200/; s/duration_s = 600/duration_s = 100/; s/at_s = 300/at_s = 60/
  s/^duration_s = 20$/duration_s = 10/; s/duration_s = 120/duration_s = 20/; s/at_s = 560/at_s = 95/
  s/count = 3000000/count = 500000/' workloads/database_outage.toml >outage.toml
bin/quorate bench outage.toml --scale 0.25 --seed 104101
```

| One run each, with SQLite | 49152f26 | c19e317d, as a control | Required |
|---|---|---|---|
| Pending branches at the end of the fault, read from the plot | 640,000 | 640,000 | |
| Pending branches at the end of the load | 636,776 | 732,053 | |
| Drain (s) | 72 | 74 | 180, for six times the backlog |
| p99 during the recovery (ms) | 479 | 139 | 100 |
| p50, p99 of unrelated checkouts (ms) | 37, 106 | 36, 136 | A p99 of 50 |
| Commit share; longest begin (ms) | 1; 599 | 1; 96 | 0.99; 2,000 |
| Steal / wall (s) | 464 / 246 | 320 / 246 | |

**Neither build reduced the backlog while the load continued.** It stayed level in the first, and grew by 1,500 branches/s in the second. After the load had ended, both drained about 52,000/s.
So the drain of 192 s that c19e317d [reached once with the full file](fault-workloads-0.4.md#the-full-backlog), on idle cores, is not confirmed. The release has the window of c19e317d, and did not run this copy itself.

## Faults and hot rows

Each row is one run of `bin/quorate bench workloads/NAME.toml OPTIONS --seed SEED`, with an unchanged file.

| Name and options | Commit | Seed | Settled/s | Commit share | p50, p99 (ms) | Steal / wall (s) | Result |
|---|---|---|---|---|---|---|---|
| `zone_loss --participants memory` | 9145a819 | 104103 | 38,821 | 0.9998 | 185, 655 | 10 / 100 | Passes. The longest begin took 964 ms, and the longest outage 581 ms |
| `growth --participants memory` | 9145a819 | 104104 | 9,705 | 1 | 15, 60 | 2 / 94 | Passes. The longest pause of a resource was 237 ms |
| `marketplace --reservable --audit --scale 0.25` | 49152f26 | 104102 | 9,698 | 1 | 31, 113 | 39 / 117 | **Misses** the p99 of 100 |
| `flash_sale --reservable --scale 0.25` | 3ce3a511 | 104105 | The sale: 4,053 | Unrelated: 0.91 before the sale, 0.97 in it. The sale: 0.83 | Unrelated: 601, 2,572 and 330, 2,279. The sale: 315, 1,920 | 1,692 / 149 | **Misses** both unrelated shares, all three p99s and the targets |

The host took 11 cores on average during the flash sale, about as much as the run received. That probably explains the misses, but no undisturbed run of the release confirms it.

## The Spring checkout

`scripts/bench-checkout --repeats 1 --modes none,quorate,prepared,seata --parts rate,cpu,counts --seed SEED` at 3ce3a511, with the seeds 104301, 104302 and 104303. PostgreSQL and MySQL have fsync on.
Steal / wall: 57 / 396, 24 / 374 and 14 / 421 s. The runs did not alternate with an earlier commit. Cells list runs 1; 2; 3, with **the median in bold**.

| | No coordinator | Quorate | Prepared mode | Seata 2.0.0, AT |
|---|---|---|---|---|
| Highest rate (/s) | 4,960; **5,030**; 5,350 | 2,290; 2,210; **2,260** | **1,940**; 1,960; 1,930 | **773**; 873; 650 |
| p99 at that rate (ms) | **126**; 340; 120 | 221; **101**; 101 | 610; **244**; 141 | **243**; 220; 244 |
| CPU of the services at that rate (ms) | **2.02**; 2.08; 1.97 | 4.99; **4.71**; 4.66 | 4.60; **4.37**; 4.36 | **10.1**; 10.0; 11.1 |
| CPU of the databases at that rate (ms) | 2.93; **2.92**; 2.85 | 5.27; **5.42**; 5.43 | 6.25; 6.48; **6.32** | **9.09**; 8.54; 9.40 |
| CPU of the coordinators at that rate (ms) | 0 | 0.770; **0.690**; 0.681 | **0.875**; 0.839; 1.01 | **10.4**; 10.3; 13.2 |
| PostgreSQL CPU, with phase two (ms) | 1.63; **1.58**; 1.55 | 2.72; **2.82**; 2.84 | 3.71; **3.58**; 3.31 | **4.76**; 4.48; 4.89 |
| MySQL CPU (ms) | **1.82**; 1.83; 1.73 | 2.68; 2.88; **2.78** | 3.39; **3.30**; 3.12 | **4.39**; 4.01; 4.55 |
| Database round trips in phase one | 21.5; **21.5**; 21.4 | 20.5; **20.4**; 20.4 | 27.2; **27.3**; 27.3 | 47.7; **48.5**; 49.3 |
| Blocking waits for the coordinator | 0 | 6.29; 6.33; **6.31** | **2.46**; 2.47; 2.44 | 12.5; **13.5**; 14.5 |
| p50 of one wait (ms) | | 1.04; 1.17; **1.07** | **1.45**; 1.46; 1.32 | 3.13; **2.99**; 2.84 |
| Its floor (ms) | | **0.531**; 0.533; 0.470 | 0.528; **0.461**; 0.404 | 0.568; **0.502**; 0.448 |
| p50 at 320/s (ms) | **7.62**; 7.64; 6.71 | 20.4; 22.4; **21.6** | 24.4; **22.8**; 21.5 | 41.0; 36.9; **40.5** |
| p99 at 320/s (ms) | **10.6**; 18.8; 9.93 | **29.6**; 32.4; 29.5 | 36.0; **30.8**; 29.9 | 66.6; **63.1**; 62.8 |
| Rolled back / committed | 0 | 721/97,201; 689/93,804; 660/95,067 | 683/98,779; 675/93,851; 648/90,940 | 3,259/52,073; 3,341/54,182; 3,740/48,897 |

Quorate's rollbacks are scripted declined payments, except 20 lock conflicts in the first run. Seata's are HTTP 500 replies from `/debits`. No outcome was unknown.

| Ratio within a run | Runs 1; 2; 3 | Goal | The median |
|---|---|---|---|
| `rate_over_seata` | **2.96**; 2.53; 3.47 | 3 | Misses |
| `rate_ratio` | 0.461; **0.440**; 0.422 | 0.55 | Misses |
| `p50_over_seata` | 0.499; 0.607; **0.533** | 0.5 | Misses |
| `p99_over_seata` | 0.445; 0.513; **0.469** | 0.5 | Meets it |
| `postgresql_cpu_ratio` | 1.67; **1.78**; 1.83 | 1.7 | Misses |
| `mysql_cpu_ratio` | 1.48; **1.58**; 1.61 | 1.7 | Meets it |
| `service_cpu_ratio` | 2.47; 2.26; **2.36** | 2.3 | Misses |
| `prepared_rate_over_seata` | **2.51**; 2.25; 2.97 | | |
| `prepared_postgresql_cpu_ratio` | 2.27; **2.27**; 2.13 | 1.5 | Misses |
| `prepared_mysql_cpu_ratio` | 1.87; 1.80; **1.81** | 1.5 | Misses |

The [series at 9fd88d1e](spring-checkout-bottleneck.md#three-runs-of-9fd88d1e) met the goals for the rate over Seata's (3.52), PostgreSQL (1.69) and the services (2.28). Quorate's own medians are better now, but Seata and the bare services gained more on this less disturbed host.

## Not run in this series

The full `database_outage`; `marketplace` on the release, and with MariaDB; the `hot_row` workloads; `mixed_faults`; `overload`; the part `page_reads`; and the 1 ms link. [fault-workloads-0.4.md](fault-workloads-0.4.md) has earlier runs of several of them.

## Earlier single runs that the manual cites

They ran with `--reservable` on builds from the two hours before 3ce3a511, some of them on a busy host. [many-groups.md](../decisions/runtime/many-groups.md) has the overload runs.

| Workload | Cores | Result; p50, p99 (ms) |
|---|---|---|
| `marketplace`, `memory` | 32 | Passes; 19, 31 |
| `marketplace`, PostgreSQL | 32 | Passes; 28, 52. It had missed on 20 cores at b5020423, with 74 and 163 |
| `marketplace`, MariaDB, 64 s, at b5020423 | 20 | Passes; 37, 69 |
| `hot_row`, `hot_row_credits`, `hot_row_mixed`, PostgreSQL | 10 | Pass; p99s of 55, 58 and 127 |
| `flash_sale`, SQLite | 32 | Missed with a p99 of 83, and passed with 30 once a node added its second thread earlier |
| The storm, `memory`, without `--reservable` | 32 | Passes; an unrelated p99 of 49 |
