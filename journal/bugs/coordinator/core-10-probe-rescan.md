# Probes rescanned a bulk waiter

**Found by** a model that read the code and tested the real system (core/10).

**Symptom.** With 500 waiters behind a transaction that awaited 99,000 keys, an unrelated transaction took 24 s.

**Cause.** Each probe scanned all keys of each waiter that it passed.

**Fix.** A request caches its blockers for 1 ms per 100 keys. A deadlock through a changed holder of a 100,000-key request is found up to 1 s later. Scanning only the first keys was rejected, since it misses cycles.

**Test.** `DeadlockProbeTest.probesDoNotRescanBulkWaiterAndStillFindItsDeadlock`.
