# Hibernate's `ddl-auto` ignored undecided writes

**Found by** a model, testing the real system (clients7/03).

**Symptom.** A service was killed after the local commit of a `DELETE`. Its next release added a `NOT NULL` column with `ddl-auto=update`, and the undo was parked.

**Cause.** Schema management got a bare connection, as id allocation does.

**Fix.** Its changes pass the guard of migrations, after phase two has started. Its queries do not, so `validate` and an `update` without DDL wait for no writer.
Hibernate only logs a failed statement, so `SchemaToolConnection` turns the guard's timeout into a failure of the startup.

**Regression,** which a model found on the real system (fixes28/04). For a `columnDefinition`, Hibernate sets the existing type at each startup, so an undecided write stopped an unchanged release.
It is still open, because [its fix lost data](fixes32-01-skipped-type-change-rounds.md).

**Cost.** On a database with Quorate's tables, `create` and `create-drop` wait for pending undo records too.

**Test.** `SchemaUpdateTest`
