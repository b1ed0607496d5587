# A report kept the fence of a successful `quorate migrate`

**Found by.** A model that tested the upgrade from release 0.4. On MariaDB and MySQL, a long query with a leading comment or `WITH` made the command fail, and global writes failed until it ran again.

**Cause.** The fix of [K7](k7-fence-released-early.md) took every text that does not start with `SELECT` for a write.

**Fix.** `RunningStatements` skips comments and parentheses, and passes a statement with `WITH` or `SET STATEMENT` to the classifier of migrations. The classifier alone would not do, since it refuses the executable comment in the queries of `mysqldump`.

**Test.** `OutsideMigrationTest#runningQueryDoesNotKeepTheFence`.

**Limit.** A `CALL`, and a `WITH` that the lexer refuses, still count as writes.
