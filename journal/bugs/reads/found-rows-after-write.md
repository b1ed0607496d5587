# FOUND_ROWS() returned the count of one of the wrapper's queries

**Found by** a model, testing the real system on MySQL. A second model compared 15 statements with both drivers on both servers.

**Symptom.** After an update of three rows, MySQL gave 1 instead of 3. After a plain query, any write or `SET` changed the value on both servers.
After a streamed query, the count of an older `SQL_CALC_FOUND_ROWS` came back.

**Cause.** The wrapper saved only the count of `SQL_CALC_FOUND_ROWS`, and kept it until the next buffered query. In every other case it asked the
server, whose value its own queries had replaced.

**Fix.** `Diagnostics` tracks whether the server's value is still the application's, and keeps up to 16 later statements. Measured on the bare servers:

| Statement | MariaDB | MySQL |
|---|---|---|
| Insert, upsert or replace of values, delete from one table, `SET` | unchanged | unchanged |
| Update of one table | unchanged | matched rows |
| A join or a subquery in a write | depends on the statement's plan | depends on the statement's plan |

The first two rows are computed if their input is known. Any other call is refused before it runs, as is one inside a write after a plain query,
and one that no statement precedes on its connection.

**Rejected.** Saving the count after every query doubles the round trips of all reads, for a function that MySQL has deprecated.

**Cost.** Some calls that were right by coincidence are refused, such as one after `INSERT ... SELECT` in an open transaction.

**Test.** `FoundRowsTest`.
