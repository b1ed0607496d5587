# Leads of testing-clients5.md

**Found by** a model. Another reproduced the first two.

| Symptom | Cause | Result | Test |
|---|---|---|---|
| A debit of a NULL reservable value failed with 23514 | NULL fails the comparison with the bound | It runs under the write lock, and leaves NULL | `ReservationTest.debitOfNullLeavesNullAndKeepsTheOtherBound` |
| MySQL: `VALUES (5, amount + 1)` for a key failed with 42S22 | The key is evaluated in a query of its own | A branch is refused before any change, and a local insert runs as written | `MysqlValidStatementTest.keyThatRefersToAnotherColumnIsUndoneOrRefused` |
| An account with column-level `SELECT` gets the server's denial | A row image has every column | Unchanged: the error names the missing privilege | |
| With `reWriteBatchedInserts`, a batch reports counts instead of `SUCCESS_NO_INFO` | The wrapper knows them | Unchanged: JDBC permits either | |

See also [the padded catalog](../migrations/padded-catalog-values.md) and [the tenant's pool](../actions/tenant-pool-loses-action.md).
