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

The fixes were not measured one by one. Judging by the code, the added round trips are the checks of definitions, schemas and bindings for each statement, borrow and commit.
The added waits are the verification of each incoming call, the final count of an insert, and the second logging of each branch.

## The coordinator alone

`bin/quorate bench workloads/checkout.toml --scale 0.1 --duration 45`, medians of three runs, before the last fixes: the p50 rose from 51 to 89 ms,
the p99 from 118 to 322 ms, and the CPU time per transaction from 1.90 to 2.47 ms. Each commit and each batch has one more consensus round.
