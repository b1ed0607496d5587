# In Node.js, a release during a local COMMIT reported a failure

**Found by** a model, testing release 0.5. It is a regression from 0.4.

**Symptom.** In `runLocal`, `try { return client.query("COMMIT"); } finally { client.release(); }` committed, but rejected with "Connection terminated", so a retry wrote twice.

**Cause.** The transaction counted as open until its `COMMIT` had answered, and `release` destroys a client with an open transaction.

**Fix.** Such a `release` takes effect once the pending `COMMIT` or `ROLLBACK` has settled.

**Test.** `conformance.test.ts`: "a release can precede the result of COMMIT", and the same for `ROLLBACK`.

**Cost.** None.
