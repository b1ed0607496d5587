# In Node.js, an update under an application's lock was lost

**Found by** a model, testing release 0.4.

**Symptom.** A branch read a balance, another transaction committed a debit, and the branch overwrote it.

**Cause.** Only Java checked for stale reads.

**Fix.** [The SDK has its own check](../../decisions/jdbc/prepared-lost-updates.md#the-check-in-nodejs).

**Tests.** `conformance.test.ts`: "a stale value is not replaced" and "an update loses nothing".

**Cost.** Two round trips for an update that replaces a column which the branch has read, and a copy of up to 1,000 rows. Two such transactions without any lock now conflict, where the later one won.
