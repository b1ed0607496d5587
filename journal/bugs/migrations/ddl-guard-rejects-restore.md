# The DDL guard rejected the keys of a restored dump

**Found by** a model that tested the real system. Release 0.4 has it too.

**Cause.** A dump loads `quorate_undo` before it adds constraints, so the guard of the existing database counted those records. `psql` continued, and left the tables without keys.

**Fix.** The guard passes `ADD CONSTRAINT` in pg_dump's format, and new indexes, triggers and rules, if the session has turned off both `check_function_bodies` and `row_security`, as every dump does.
Skipping an undo table without a primary key was rejected, because it covers only the constraints that precede that key.

**Cost.** A migration that copies a dump's settings is not checked for those statements, so it can make an undo a conflict.

**Test.** `PostgresqlGuardTest#restoreOfDumpMayAddConstraints`.
