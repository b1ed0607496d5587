# A statement of a prepared branch waited twice its lock timeout

**Found by** a model, testing release 0.4.

**Symptom.** On PostgreSQL, statements that queued behind another waiter took up to 3.4 s, instead of at most 2 s.

**Cause.** `lock_timeout` applies to each lock. The second waiter first waits for the row's queue, and then for the holder's transaction.

**Fix.** `LockWaitMonitor` reads the waits of the instance's branches, including those of a gateway's clients, and cancels a statement whose consecutive waits exceed its timeout. The longest of 24 requests then took 2.2 s.
Halving the timeout would have ended the first waiter too early, and `statement_timeout` would also end statements that are working.

**Tests.** `PostgresqlPreparedTest#lockTimeoutCoversConsecutiveWaits`.

**Cost.** Five queries of `pg_locks` a second on the connection of phase two, while a branch has been open for over 200 ms.
