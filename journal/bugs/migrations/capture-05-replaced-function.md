# A replaced trigger function did not wait for pending undos

**Found by.** A model that tested release 0.4. The undo fired the new body, which wrote a ledger row for a transaction that had rolled back.

**Cause.** The classifier took all DDL on routines for harmless, and the DDL guard had no rule for it.

**Fix.** The catalog tells which tables can reach the routine, and the DDL waits for their writers; see [harmless-ddl](../../decisions/migrations/harmless-ddl.md). The DDL guard checks direct uses.

**Test.** `DdlClassificationTest`, `PostgresqlGuardTest#ddlOfASuperuserOrOnAnotherObjectIsRejected`.
