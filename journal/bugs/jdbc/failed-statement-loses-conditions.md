# `SHOW WARNINGS` was empty after a failed statement

**Found by** a model, comparing the wrapper with the bare driver on MySQL (testing-fixes18.md).

**Symptom.** After a duplicate key in autocommit mode, `SHOW WARNINGS` and `SHOW ERRORS` were empty, and their counts 0. So they were after a failed query of a global transaction.

**Cause.** The wrapper left a failed statement's conditions to the server. MySQL clears them at the wrapper's rollback; MariaDB does not.

**Fix.** `Diagnostics` copies them directly after the error, as it does after a warning, and keeps them if the application gets that error.
The first version lost the error after `setMaxRows` and with `max_error_count=0` (fixes20/05). A copy under the statement's limit was truncated (fixes23/04), so both cases are left to the server.

**Cost.** One round trip for each error of MariaDB and MySQL.

**Limit.** `GET DIAGNOSTICS` and a `LIMIT` with an offset still reach the server. MySQL also still loses the conditions of an autocommit batch, and of an autocommit write with `setMaxRows`. Such queries are now refused: bug-cleared-conditions-read-as-none.md.

**Test.** `FailureDiagnosticsTest`.
