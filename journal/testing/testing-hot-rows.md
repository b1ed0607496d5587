# Testing commuting credits

A second person tried to overspend a balance under [escrow](../decisions/hot-rows/escrow.md), with three nodes as processes and the built SDK. The machine's load average was 60 to 120, so no rate means anything.

## A guard passed because of an undecided credit

`UPDATE account SET points = points + 1 WHERE id = 1 AND balance >= 60` changed its row on a balance of 20 with an undecided credit of 50, which was then undone.
It happened in and outside a global transaction, on PostgreSQL, MySQL and MariaDB. Both columns must be reservable.

**Cause.** A minimum on any reservable column qualified for a reservation. That was safe while only debits could be undecided, because their undo raises the value.
Now a margin must protect each guard, and only an assigned column has an amount.

**Fix.** Such a statement takes the write lock. A debit with that guard commuted in release 0.3, and no longer does. An amount of zero for the compared column would
restore that, but the combined commit and the undo record assume that each amount has an assignment. Assigning `balance = balance - 0` in the statement gives it one.

**Test.** `CommutingCreditTest#guardOfAnUnassignedColumnDoesNotPassBecauseOfAnUndecidedCredit` fails without the fix on all four databases.

## One statement beside one undone addition

Each case ran a statement or a short transaction beside an undecided credit, debit or both, and rolled that back. It compared the result and the tables with those of the same SQL alone.

| Schema | Cases for each database | Databases |
|---|---|---|
| `INT` with a `CHECK` and a bound in a column, `SMALLINT`, two secondary indexes | 384, before the fix | PostgreSQL, MySQL, MariaDB |
| `DECIMAL(8,6)` with a negative bound and an index, `TINYINT UNSIGNED` or `NUMERIC(2,0)`, a version, a counter that is not reservable | 338, after the fix | PostgreSQL, MariaDB |

They covered guards, subqueries, views, `RETURNING`, batches, savepoints, reads before writes and changes of the bound. The other differences were rollbacks after a provisional read, and the results that
[reads.md](../../docs/concepts/reads.md) calls provisional: an aggregate over a range, a view without its key, and a row that is absent from a range. Those do reflect an undecided credit, which `hot-rows.md` now says.

## Load

Three instances with 26 threads each used six rows: far from any bound, near 0, near both bounds, near the maximum of `INT`, empty with only credits that roll back, and full with only debits that roll back.
The load had rollbacks, timeouts, savepoints, two branches, versioned saves and local writers. Only credits that roll back were not multiples of 1,000, so a query could recognize them.
The checker polled the bounds and the versions, and compared the balances and the clients' outcomes with a ledger. Each run ended with a kill of all instances.

| Database | Faults | Committed additions | Local queries | Violations |
|---|---|---|---|---|
| PostgreSQL | 7 kills and pauses of nodes and instances | 7,196 | 146 | 0 |
| MySQL | 7, with too little CPU to keep a leader | 245 | 69 | 0 |
| MySQL | 6 | 6,204 | 138 | 0 |
| MariaDB | The format switch, which was refused because no group had a leader | 47 | 12 | 0 |
| MariaDB | The format switch | 6,457 | 304 | 0 |
| PostgreSQL | The format switch | 8,245 | 331 | 0 |

With every margin replaced by 0, the checker reported values out of bounds, overspending on the empty and the full row, and undos that never settled.

The row that always had credits stayed readable. In the two runs with a switch, 15 of 323 queries of it took over 2 s. With kills, 47 of 129 did, and up to 7 queries timed out.
Almost no versioned save committed beside the constant additions, so that path has little coverage under load.

Not tested: instances of release 0.3 beside the switch, triggers, JPA, PgBouncer, a crash of the database, and SQLite under load.
