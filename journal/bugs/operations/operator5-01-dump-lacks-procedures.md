# After the restore of a default MySQL dump, every global write failed

**Found by.** A model, testing the real system (operator5/01).

**Symptom.** `rebind` and `wrap` succeeded, and each write failed with `PROCEDURE quorate_insert_undo does not exist`.

**Cause.** `mysqldump` omits routines by default. `wrap` runs the DDL only if an object is missing, and looked for routines only on PostgreSQL.

**Fix.** It also looks for MySQL's procedure and MariaDB's sequence. A recreated sequence continues after the restored records, whose undo order
it defines. The catalog hides both objects from an account without a privilege on them, which can still read and write locally, so only the
server's "does not exist" error counts.

**Failed attempt.** `SETVAL` after the creation left a moment in which another instance could draw a low number, and was not repeated after a
failure. The sequence now has a `START WITH`. The output of `quorate schema mariadb` [got one later](../undo/printed-schema-restarts-sequence.md).

**Cost.** One more query in `wrap`.

**Test.** `DatabaseMoveTest#routinesAndSequenceThatADumpOmitsAreCreatedAgain`, `#routineOrSequenceThatTheAccountCannotSeeIsNotMissing`.
