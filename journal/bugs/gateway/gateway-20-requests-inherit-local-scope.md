# Requests inherited the runLocal of the startup

**Found by** a model that tested the real system (gateway/20).

**Symptom.** Five requests that had lost their header wrote, and their rows survived the rollback.

**Cause.** A request inherits the asynchronous context of `listen`, and the middleware cleared only the transaction.

**Fix.** `Scopes` holds both in one store. A request, its body's events and a `runTransaction` start with no permission. A route without the middleware still inherits it.

**Test.** `http.test.ts`: "neither a request nor a transaction inherits runLocal".

**Cost.** None.
