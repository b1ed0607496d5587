# A skipped type change rounded stored values

**Found by** a model, testing the fix of fixes28/04 on the real system (fixes32/01).

**Symptom.** With `ddl-auto=update`, a release that widened `numeric(10, 2)` started on the old type beside a long undecided write. It stored 0.0049 as 0.00.

**Cause.** To let an unchanged release start, the timeout of every type change was left to Hibernate, which only logs it.

**Fix.** That exception is removed, so every timeout stops the startup. Telling a repeated type from a changed one would need each database's rules for type names.

**Cost.** An unchanged release with a `columnDefinition` does not start while a write to that table stays undecided beyond the lock wait timeout.

**Test.** `SchemaUpdateTest.onlySchemaChangeWaitsForUndecidedWrite`. `unchangedColumnDefinitionStartsBesideUndecidedWrite` is expected to fail.
