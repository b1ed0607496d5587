# `SET @x = (SELECT ...)` blocked an undo for 10 s

**Found by** a model that tested the real system, on MariaDB and MySQL. Release 0.4 has it too.

**Cause.** InnoDB takes shared locks for that subquery. `DecidedQuery` did not know, so it kept them while it waited for the undo that they blocked.

**Fix.** In a local transaction, such a statement waits like any query that holds locks.

**Test.** `VariableAssignmentTest`.

**Cost.** It rolls back and replays for its wait, or fails with 40001 if it cannot.
