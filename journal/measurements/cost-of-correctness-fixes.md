# What the fixes of 0.3 cost

Nothing was tuned. bee8636 and the fixed code alternated on an otherwise idle machine with 32 cores, fsync on and loopback. Every audit passed.

## The Spring checkout

`scripts/bench-checkout --repeats 1 --parts rate,cpu,counts`, at c39042a0. The runs are in their order.

| Release | CPU seconds that the host took | Highest rate (/s) | p50 (ms) | p99 (ms) | PostgreSQL CPU (ms) | Round trips | Coordinator waits |
|---|---|---|---|---|---|---|---|
| 0.2 | 1,147 | 696 | 122 | 191 | 4.11 | 21.6 | 6 |
| 0.3 | 1,120 | 680 | 162 | 234 | 10.9 | 44.8 | 16 |
| 0.2 | 1,199 | 1,690 | 36 | 53 | 3.28 | 21.4 | 6 |
| 0.3 | 110 | 832 | 104 | 132 | 9.39 | 44.5 | 16 |
| 0.2 | 175 | 1,920 | 34 | 45 | 3.23 | 21.6 | 6 |
| 0.3 | 307 | 975 | 107 | 130 | 9.43 | 44.5 | 16 |

The first pair was disturbed so much that the ranges of the rates overlap. The counts do not depend on the host. On a quieter one, 0.2 has reached 2,360/s at a p50 of 29 ms.

The same command at ae94b46f, after more fixes. Later commits were not measured. All six runs exited with 0, and no audit found a violation, Seata's included.

| Release | CPU seconds that the host took | Highest rate (/s) | p50 (ms) | p99 (ms) | PostgreSQL CPU (ms) | Round trips | Coordinator waits | Rate without a coordinator (/s) | Seata's rate (/s) |
|---|---|---|---|---|---|---|---|---|---|
| 0.2 | 1,518 | 2,040 | 35 | 49 | 3.24 | 21.4 | 6 | 4,570 | 705 |
| 0.3 | 563 | 938 | 98 | 121 | 8.57 | 44.4 | 16 | 4,170 | 511 |
| 0.2 | 36 | 2,270 | 28 | 37 | 2.73 | 21.6 | 6 | 4,920 | 671 |
| 0.3 | 6 | 1,010 | 90 | 117 | 8.16 | 44.6 | 16 | 5,480 | 685 |
| 0.2 | 55 | 2,300 | 34 | 49 | 2.99 | 21.5 | 6 | 4,940 | 788 |
| 0.3 | 13 | 1,000 | 96 | 115 | 8.60 | 44.3 | 16 | 5,090 | 743 |

By the medians, 0.3 has 44% of the rate of 0.2, 2.8 times its p50 and 2.4 times its p99. Both releases are faster than in the first series and the counts are the same,
so the likely cause is the quieter host, not the code.

The fixes were not measured one by one. Judging by the code, the added round trips are the checks of definitions, schemas and bindings for each statement, borrow and commit.
The added waits are the verification of each incoming call, the final count of an insert, and the second logging of each branch.

## The coordinator alone

`bin/quorate bench workloads/checkout.toml --scale 0.1 --duration 45`, medians of three runs, before the last fixes: the p50 rose from 51 to 89 ms,
the p99 from 118 to 322 ms, and the CPU time per transaction from 1.90 to 2.47 ms. Each commit and each batch has one more consensus round.
