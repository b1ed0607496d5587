# A local rollback without a write rolled the global transaction back

**Found by** a model that tested the real system. It is a regression, which no release has.

**Symptom.** A local transaction locked a row, called `initcap` or named a common table expression's columns, and rolled back. On MySQL, `weekday` alone sufficed.

**Cause.** Each unlisted name before a parenthesis counted as a routine that may write. PostgreSQL cannot tell a row lock from a write, and MySQL reports neither.

**Fix.** Before it fails the branch for such names, it asks the catalog whether one is a volatile function, or on MySQL a stored one. The SDK does the same. A longer list would never be complete.

**Tests.** `HiddenEffectTest#localRollbackAfterLockDependsOnWhetherItsFunctionCanWrite`, and the scenarios with `initcap` in `conformance.test.ts`.

**Cost.** One round trip in a rollback that would otherwise fail the branch; on MySQL one for each name. A stable function that calls a writing one is missed after a lock.
