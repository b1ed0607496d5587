# Deferred triggers ran as the pool's role

**Found by** a model, testing release 0.4.

**Symptom.** A constraint trigger under row-level security saw no rows, and accepted an unbalanced journal.

**Cause.** The prepare's script changed the role before `PREPARE TRANSACTION` fired the triggers.

**Fix.** The script runs `SET CONSTRAINTS ALL IMMEDIATE` first, in the same round trip. [A later fix](prepared-local-setting-spans-branch.md) gives each local transaction its own role.

**Tests.** `PostgresqlPreparedTest#deferredTriggerRunsWithRoleOfItsStatement`.
