# Drizzle lost local commits on the wrapped pool

**Found by** a model that tested the real system (gateway/08).

**Symptom.** 38 of 133 local transactions that reported a commit lacked rows.

**Cause.** Drizzle recognizes a pool by its class's name. It took the wrapper for one client, so `BEGIN` and the statements ran on different connections, which returned to the pool with open transactions.

**Fix.** The wrapper is the class `WrappedPool`. Independently of that name, a query of the pool that leaves a transaction open is refused, a client that is released with one is destroyed, and a branch fails on a connection whose transaction is older than its first script.

**Test.** `conformance.test.ts`: the scenarios of Drizzle, Knex and Kysely, and the two tests of open transactions.

**Cost.** One more statement in the branch's first script, and no round trip.
