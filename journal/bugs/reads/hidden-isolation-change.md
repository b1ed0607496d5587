# A borrower lowers the isolation level by SQL that the wrapper does not recognize

**Found by** a model that tested the real system, in nine forms.

**Symptom.** With a pool at REPEATABLE READ, one borrower ran `RESET ALL`, `DISCARD ALL`, `set_config`, `DO` or a procedure. The next borrower's second query returned an undecided write.

**Cause.** `IsolationCheck` asked once for each physical connection, and only a session statement with the word ISOLATION ended the trust in that answer. See [the earlier forms](assumed-isolation-level.md).

**Fix.** The next borrower asks again after any statement that may change the level:

- `RESET ALL`, `DISCARD ALL`, an update of `pg_settings`, and a `set_config` whose name is no literal or names the level;
- stored code that contains one of those or a SET of the level, and a routine whose text does not tell its effects;
- `DO`, `EXECUTE`, DDL and other statements that may commit, and an unwrap.

The holder records that before the statement, because a MySQL procedure keeps its SET when it fails. After such a failure, the same borrower trusts no level either. A check that finds READ UNCOMMITTED restores the pool's level, since an unknown level does not cover dirty reads.

**Test.** `HiddenIsolationTest`, whose six cases fail without the fix. Its first version used a pool of one connection, and timed out at the first borrow.

**Cost.** One query at the next borrow of such a connection. A difference makes the instance treat every level as unknown, as before.

**Two further forms,** found by a model that tested the fix. A PostgreSQL procedure can commit its SET and then fail, so a failure outside a transaction now ends the trust there too (`sameBorrowerReadsNoUndecidedWriteAfterFailedProcedure`).
On MariaDB, a procedure's last `SET TRANSACTION` applies to the next borrower's transaction, and no variable shows it. That is open, and `nextBorrowerDoesNotInheritTheLevelOfTheNextTransaction` is expected to fail. A `ROLLBACK` before the connection's return would clear it, and was not built.

**Rejected, on paper.** Asking after every modified session would add a round trip to `SET TRANSACTION READ ONLY`, to `setSchema` and to a tenant's `set_config`. It would also miss a failed procedure, and a MySQL procedure's `SET tx_isolation`, neither of which marked the session.

**Open, without a test.** Dynamic SQL of a trigger is not covered, because every write of its table would pay the query. A borrower whose own routine sets READ UNCOMMITTED is validated as at an unknown level, not as a dirty reader; the tester reproduced that.
