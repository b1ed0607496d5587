# MySQL stored a truncated key

**Found by** a model, reading the code, and then testing the real system.

**Symptom.** 12345 became 9999 in a `DECIMAL(4)` key that was given as a subquery.

**Cause.** The key was cast in a query, where strict mode only warns.

**Fix.** After such a warning the statement runs as written, and the server rejects it. If it does not, the row is not found and the statement is refused.

**Test.** `MysqlCaptureTest.keyExpressionThatOverflowsIsRejected`.
