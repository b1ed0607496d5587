# In prepared mode, a procedure lost an update

**Found by** a model, reading the check for lost updates.

**Symptom.** A branch read a balance, another transaction committed a debit, and `CALL set_balance(?, ?)` overwrote it.

**Cause.** The call's text does not show whether an argument replaces a value or is added to it.

**Fix.** It is partial. If the branch has read a row, `RoutineCall` loads the routine's source and substitutes the arguments into its first statement. An upsert, or an update by a unique key, then passes the existing check.

| Rejected | Reason |
|---|---|
| Compare every read row after an unknown write | It would refuse a correct debit under any contention, and borrow a second connection for each call |
| Check later statements too | They may not run, and locking their rows first changes the routine's lock order, which can deadlock |
| Check a routine with its definer's privileges | The check's locking query could lack a privilege, and fail in every retry |

**Tests.** `LostUpdateTest`: `procedureThatReplacesStaleValueIsRefused`, which was expected to fail, `argumentsOfRoutineAreChecked` and `procedureThatLosesNothingCommits`.

**Cost.** One catalog query in 10 s for each routine or uncommon function that a statement calls alone after a read, and one round trip for a checked call.

**Regressions.** A model found two. On PostgreSQL, a procedure that handles a missing privilege failed with 42501, because the check's query ran outside its handler. A routine with a handler is no longer checked; see `procedureWithExceptionHandlerIsNotChecked`.
On MySQL, the catalog query sets `ROW_COUNT()` to -1 for the procedure's first statement. That remains, because only that query can show whether the body reads it.

**Open.** `laterStatementOfProcedureIsChecked` is expected to fail. The [guide](../../../docs/guides/prepared.md#lost-updates) lists the other routines that are not checked.
