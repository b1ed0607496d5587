# Parallel tasks of a prepared branch lost updates

**Found by** a model, testing release 0.4.

**Symptom.** Two tasks each debited a wallet under `FOR UPDATE`. 100 committed debits lowered the balance by 50.

**Cause.** All local transactions of a branch used one session, statement by statement, so their row locks did not conflict.

**Fix.** The session has one owner; see [prepared-sessions.md](../../decisions/jdbc/prepared-sessions.md). A rollback to the savepoint of an ended local transaction is refused, and so is `LAST_INSERT_ID()` after another connection's statement.

**Tests.** `SessionConformanceTest#rowLockExcludesParallelTask`, `PreparedBranchTest#secondLocalTransactionOfSameThreadIsRefused`, `PreparedBranchTest#generatedKeyOfOtherConnectionIsNotReturned`.

**Cost.** The writing local transactions of one request run in turn, and nested ones on one thread are refused.
