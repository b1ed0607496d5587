# A negative CHECK was refused, and a write lock was not logged

**Found** by a model, testing the real system (counters/14 and 21). MySQL refused a reservable column with `CHECK (balance >= -100)`. On PostgreSQL, a debit with generated keys took the write lock without the promised warning.

**Cause.** MySQL prints the constant as `-(100)`. The test for generated keys bypassed the logging.

**Fix.** Both patterns of the constraint accept that form. Generated keys, and a value of SQLite that is no integer, are logged.

**Test.** `AdditionFormTest.negativeCheckIsALowerBound`. The warning has only the original script.

**Cost.** None.
