# A fetch size truncated a statement of a prepared branch

**Found by** a model, testing release 0.4.

**Symptom.** `SELECT reserve_item(id) FROM ...` in autocommit mode reserved 50 of 120 items, and committed.

**Cause.** The branch turns the driver's autocommit off, so pgJDBC used a cursor, which nobody read.

**Fix.** Both targets run such a statement without a fetch size.

**Tests.** `SessionConformanceTest#autocommitStatementIgnoresFetchSize`.
