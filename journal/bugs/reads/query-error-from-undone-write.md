# A query failed because of a write that was then undone

**Found by** a model, on PostgreSQL, MariaDB and MySQL. Release 0.4 has it too.

**Symptom.** A function raised "insufficient funds: balance 7" for a balance that no committed state had. A scalar subquery failed with 21000 between two branches of a transaction that committed.

**Cause.** `DecidedQuery` validated only a run that returned rows. Writes and locking reads already validated their errors.

**Fix.** A query's error of the same classes (21, 22, 23, 44, 45 and P0) is validated with the keys that its parameters determine. Beside an undecided or undone writer, the query rolls back, waits and runs again.
If the writers have committed, the same error is accepted at once in the next run, so a busy row cannot delay it forever. An error that a function raises with an SQLSTATE of another class is still not validated.

**Test.** `FailedQueryTest`.

**Cost.** One request for each such error. A transaction that cannot be replayed gets 40001 instead of a stale error.
