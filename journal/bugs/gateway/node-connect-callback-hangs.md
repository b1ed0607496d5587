# In Node.js, `connect` with a callback never returned

**Found by** a model that tried TypeORM on a wrapped pool.

**Symptom.** The library waited forever for its first connection.

**Cause.** The wrapped pool's `connect` ignored its argument, and the library ignored the promise.

**Fix.** It throws `INVALID_REQUEST`. Calling the callback would suggest that TypeORM is supported, whose `save` reloads the row and so defeats the check for lost updates.

**Test.** "connect with a callback throws" in `conformance.test.ts`.

**Cost.** None for a call without a callback.
