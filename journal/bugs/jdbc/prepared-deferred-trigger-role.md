# Deferred triggers ran as the pool's role

**Found by** a model, testing release 0.4.

**Symptom.** A constraint trigger under row-level security saw no rows, and accepted an unbalanced journal.

**Cause.** The prepare's script changed the role before `PREPARE TRANSACTION` fired the triggers.

**Fix.** The script runs `SET CONSTRAINTS ALL IMMEDIATE` first, in the same round trip. The triggers of all local transactions of a branch still run with the role of its last one.

**Tests.** `PostgresqlPreparedTest#deferredTriggerRunsWithRoleOfItsStatement`.
