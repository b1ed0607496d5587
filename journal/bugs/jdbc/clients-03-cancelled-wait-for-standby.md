# A commit counted although its wait for the standby was cancelled

**Found by** a model that tested the real system (clients/03).

**Symptom.** With pgJDBC's `queryTimeout` or a `pg_cancel_backend`, branches voted while the synchronous standby was cut off, and a failover lost committed debits.

**Cause.** PostgreSQL answers such a commit with success and a warning, which nobody read.

**Fix.** `StandbyWaits` turns that warning into SQLSTATE 08007 for branches, phase two and the store of actions. A local transaction of the application keeps the driver's behaviour. A session with `client_min_messages = error` would get no warning, so the expression that makes a commit durable also lowers that setting for its transaction.

**Test.** `StandbyTest.branchFailsIfItsWaitForTheStandbyIsCancelled`. Only the script covers prepared mode.

**Cost.** No round trip.
