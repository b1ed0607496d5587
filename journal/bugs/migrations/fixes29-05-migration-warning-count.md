# A migration read the guard's warning count

**Found by** a model, testing [an earlier fix](clients7-10-migration-row-count.md) on the real system (fixes29/05).

**Symptom.** After a `DROP`, `@@warning_count` was 0. `CREATE TABLE ... SELECT ROW_COUNT()` stored -1.

**Cause.** That fix covered only the two functions, and exempted every `CREATE`.

**Fix.** It also covers `@@warning_count`, `@@error_count`, `GET DIAGNOSTICS` and a table that is created from a query.

**Test.** `MigrationDiagnosticsTest`.
