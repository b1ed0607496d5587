# Four rare statements recorded the wrong change

**Found by** a model, testing the real system.

**Symptom.** The undo deleted or kept rows after (a) an auto-increment id of `BigDecimal.ZERO`, (b) an insert into a temporary table with a real table's name, (c) an alias after `PARTITION`, and (d) `` `current_user` = CURRENT_USER``.

**Cause.** (a) Only a `Long` counted as zero. (b) The catalog omits temporary tables. (c) The parser missed the alias, and the planner ignored an assignment without a table. (d) The function was parsed as the column.

**Fix.** (a) Every spelling of zero generates a key, and the row with the key 0 never counts as inserted. (b) A temporary table invalidates the table's probe, and preparing a probe runs `SHOW CREATE TABLE`; the write is refused,
also outside a global transaction. (c) The alias is parsed, and an assignment without a table is refused. (d) Functions without parentheses are opaque.

**Test.** `InsertCapturePropertyTest.writesMatchDriverAndAreUndoneExactly` for (a); `MysqlCaptureTest` for the others.
