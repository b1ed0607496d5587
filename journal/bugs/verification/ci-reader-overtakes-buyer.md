# A test's reader could overtake an earlier buyer

**Found by** a model, in a CI run under load, on PostgreSQL.

**Symptom.** The reader of `CombinedDebitTest.laterQueryFollowsThePostponedDebitAndLocalRollbackFailsTheTransaction` failed with 40001: its replay had another result.

**Cause,** by reading. The test let the reader get the row before an earlier buyer. Its commit then waited for an undecided debit, and the replay read a higher `sold`. That failure is the documented one.

**Fix.** The reader waits for the local commits of both buyers, and must read exactly 22.
