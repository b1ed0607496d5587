# Tests that changed with the statement guards

| Test | Change | Reason |
|---|---|---|
| `NewOverloadTest#writeAfterTheUndoNoticesTheFirstOverloadInAnEarlierTransaction`, expected to fail | Replaced by `#valueOfAnEarlierTransactionIsNotStoredAfterItsUndo`, with the same assertion and seven more queries | Its reader rolled the writer back after the query had returned. The query now waits for that writer, so another thread rolls back |
| `IndirectReadTest#redefinedViewsAndFunctionsAreValidatedAtOnce` | A local copy on PostgreSQL may store the decided value instead of failing with 40001 | Its query notices the DDL, waits and runs again |
| `PostgresqlDefinitionTest#functionThatExistsOnlyDuringStatementIsRefused` | The former assertions hold in a database with a domain. Two new cases require that the function never runs | A guarded statement fails before the function, so only an unguarded one reaches the write count |
| `StockService`, which counts the queries of `DatabaseValidationTest` | It finds the query anywhere in the text | The guard is a prefix |
| `LeastPrivilegeTest#checkWithColumnPrivilegeLocksTableBeforeWrite` | It pauses one call earlier, which is still before the write | The check of the stored code is no call of its own |
| `PausePoint` | It ignores the thread that refreshes the definitions | Its calls belong to no statement |
| `RoundTripTest` | Lower counts. Each local query borrows its own connection | The checks travel with the statements |
| `LostConnectionTest` | Phase two gets no batch until the test holds the pool's next connection | Phase two sometimes opened it first, which ended the outage, so that the expected failure did not occur |

## Review

A reviewer who did not write these changes compared each row but `RoundTripTest` with its diff. Each replacement is as strict. `IndirectReadTest` accepts one more outcome, and still requires the decided value or no row.
`PostgresqlDefinitionTest` executes no batch, so it missed that a guarded batch had lost the write count of release 0.3. That guarantee is [restored](testing-guards.md).
