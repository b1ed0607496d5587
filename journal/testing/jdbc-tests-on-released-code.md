# The JDBC tests, run against bee8636

A model that had written neither the fixes nor their tests made these checks.

## Generative tests

Each test was copied to bee8636 with its seed and assertions unchanged.

| Cause | Test | Result on bee8636 |
|---|---|---|
| W7 | `ReadAfterRollbackTest#randomCopiesBesideRollbacksEqualTheOracle` | Fails in round 0 on all four databases: 117 is saved instead of 120 |
| W11 | `LockCoveragePropertyTest` | Fails on all three servers: `INSERT ... SELECT ... FOR UPDATE` leaves its source row without a global lock |

Both stop at the first mismatch, so this shows that each finds its cause, not every script of it. The second generates no bound checks or cascades.

## SQL cases

Of the 55 cases, bee8636 passes 46 and the fixed code 45. The only difference is `version-reused-after-undo`, on all three servers. It writes an undeclared
column named `version`, which [the fix of K5](../bugs/undo/suspected-K5-undeclared-version.md) refuses.

## K68

A comparison with dbde1d7 shows that the pause points of `ConcurrentCallChangeTest`, its call without a table, and the assertions that a refused function
never runs are back. Three tests still differ from dbde1d7:

- A write that a function with a false volatility hides, to a table created during the transaction, is refused at the commit instead of at the statement.
  The test still requires an empty table afterwards.
- The test of a function that is replaced under an open cursor runs one more query, so that the server notices the definition.
- A statement that fails after a hidden write reports that write instead of its own error.

## K69

`ReadValidationRun` no longer exempts any count. Two parts remain, because the product's behaviour does:

- `RandomTransactionTest` marks its scans as unvalidated, and `limitLocksOnlyModifiedRow` names its keys, since a range waits for
  [all writers of its table](../bugs/reads/K58-range-waits-for-table.md).
- The generators omit upserts and `SET NULL` on a table without a key, which a branch refuses.
