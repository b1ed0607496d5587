# A claim inside an old snapshot refuses the right database

**This bug is open, and has no test.** A model found it when `DatabaseFailureTest.branchThatHoldsAConnectionDoesNotProbeForAnother` failed once in three whole test runs.
After an outage, a SQLite transaction ran a query and then a write. The write failed with `WRONG_DATABASE`, because the database seemed to have an older checkpoint than the coordinator knew.

**Probable cause, from the code.** The write makes `DatabaseGuard` claim the database on the transaction's connection. Phase two of an earlier transaction has advanced the checkpoint since the query, but the claim and its repetition both read it in the query's snapshot.
The guard then also drops its accepted server. A fix must read the checkpoint outside that snapshot, or fail with 40001.

**The test was changed, which is no fix.** It counts connection requests, and now waits for the earlier phase two before it starts. Its assertion is unchanged, and no second reader has checked the change.
