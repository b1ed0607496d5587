# Provisional results of a branch

Status: current.

**Problem.** After `journal/decisions/jdbc/statement-waits.md`, a statement still waits if an undo could change its result. Only the request before the local commit is needed for safety, so those waits can be
traded against failures: the application gets a result at once, and 40001 if a replay contradicts it. That reverts K69 on purpose.

**Mechanism.** With `returnProvisionalResults()`, a positive count and a locking read of one existing row by its key send no request. A write by primary key still takes its lock first,
so safety check 3 is unchanged. A row that had a conflict in the last second is locked first too. Two cases needed more than skipping the request:

- An absent row has no database lock. Another transaction could insert it and commit before the late grant, and the read would still be valid. So such a query is rolled back and repeated under its lock.
- A branch that only reads `FOR UPDATE` sent nothing at its commit, and would have lost its lock.

## Measurements

All ran on 11 shared cores of a machine with a load average of 60 to 95, on loopback, with fsync. **Counts are exact; times only show a direction.**

The stock and wallet branches of the checkout in plain JDBC on one PostgreSQL database: 10,000 rows each, open loop at 50/s, 600 transactions per run, 3% rollbacks, three alternating pairs. The sums matched the commits in every run.

| Transactions on the hottest wallet | Option | 40001 | p50 (ms) |
|---|---|---|---|
| 1% | Off | 0, 0, 0 | 55, 79, 74 |
| 1% | On | 0, 0, 0 | 35, 75, 39 |
| 16% | Off | 0, 0, 0 | 46, 37, 47 |
| 16% | On | 5, 2, 1 | 32, 47, 29 |

Two of those eight failures were contradicted replays. The causes of the others were not recorded.

| TPC-C New-Order in `scripts/bench-jdbc` | Off | On |
|---|---|---|
| Waits | 14 | 3 |
| Time over the bare driver's, PostgreSQL | 17.8 | 7.8 |
| The same on MySQL, where "Off" still had 25 waits | 6.7 | 4.3 |
| Later, with the fix of those waits, `--repeats 25` and a load average of 50 to 60: PostgreSQL, median (worst) | 7.3 (11.5) | 4.1 (6.7) |
| The same on MySQL | 4.7 (6.8) | 2.7 (3.5) |

The load doubled the bare times of the last two rows, so they do not predict the ratios of a quiet machine.

The default run has only 280 transactions, so it mostly measures code that is not compiled yet: the wrapper's thread used 12 ms of CPU per transaction in its last runs, and 4 to 5 ms after
2,000 transactions. Its profile is flat.

`checkout.toml --scale 0.005 --participants postgresql --audit` had no safety violation with the option or without it, in one run of 20 s each. Both missed the latency limits on that machine.
That workload names its rows by primary key, so the option changes little in it.

**Decision.** The option stays off, because it cost 0.4% of the commits on a hot row, and the default cost none.

**Tests.** `ProvisionalResultTest`.
