# An independent write failed at random when the other writer committed

**Found by** a model that tested the fix in `journal/bugs/coordinator/independent-write-waits-for-suspended-transaction.md`.

**Symptom.** 11 of 80 such writes got a needless 40001, and that fix's test failed in 2 of 6 runs. A connection with session state waited for the whole lock wait timeout.

**Cause.** `GlobalWait` asked the coordinator twice: whether a read is valid, and whether to poll again. If the writer committed in between, the loop ended with a request that only the suspended transaction blocked.

**Fix.** `ReadTracker.createRequestBatch` derives both from one answer. A connection with session state polls too, and holds a waiter's permit meanwhile. An interrupt ends the polling with 40001.

**Tests.** `EarlierReadTest.independentWriteSucceedsIfOtherWriterCommitsAfterAnyCheck` and `independentWriteWithSessionStateIgnoresSuspendedTransaction` commit after a given check.
