# In Node.js, writes ran outside their transaction or in another one

**Found by** a model, testing release 0.4.

**Symptom.** A write on the pool that was passed to `wrapPool` survived a rollback. A queue's callback wrote in the transaction of the request that had started the queue.

**Cause.** The pool stayed usable, and `AsyncLocalStorage` gives a callback the context of whoever invokes it.

**Fix.** In an open transaction, that pool runs queries read-only, and refuses `connect`. A response that ends in another request's context rolls both back, if that context has run a query or a call meanwhile.

**Still open.** The other transaction can commit before the misplaced response ends, and a callback that resolves a promise of its own request is not noticed. Until then the SDK sees exactly what it would see if the first request had made both writes, so only an API that passes the transaction explicitly could tell. A pool that was never wrapped is out of reach too.

**Tests.** "the unwrapped pool cannot write in a transaction" and "a response that ends in another request's transaction rolls both back" in `prepared.test.ts`.

**Cost.** Two round trips for a query of the unwrapped pool in a transaction.

A second reading did not refute this. Patching `pg.Client.prototype.query` would reach other pools of the same copy of `pg`, but could not tell a forgotten pool from a session store's.
"a queued callback writes in its own transaction" and "a write of a pool that was never wrapped ends with the rollback" are marked `todo`, and fail.
