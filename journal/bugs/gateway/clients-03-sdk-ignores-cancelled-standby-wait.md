# The SDK counted a prepare whose wait for the standby was cancelled

**Found by** a model that fixed the same bug in Java (clients/03).

**Symptom.** The transaction committed, although a failover could lose the branch.

**Cause.** PostgreSQL reports that case with success and a warning.

**Fix.** The SDK sets `client_min_messages` for the prepare, listens for the warning, and reports `UNKNOWN`.

**Test.** `prepared.test.ts`: "a prepare whose wait for the synchronous standby is cancelled rolls back".

**Cost.** No round trip.
