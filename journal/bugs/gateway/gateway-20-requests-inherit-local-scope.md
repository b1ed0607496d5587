# Requests inherited the runLocal of the startup

**Found by** a model that tested the real system (gateway/20).

**Symptom.** Five requests that had lost their header wrote, and their rows survived the rollback.

**Cause.** A request inherits the asynchronous context of `listen`, and the middleware cleared only the transaction.

**Fix.** `Scopes` holds both in one store. A request, its body's events and a `runTransaction` start with no permission. For a route without the middleware, a subscriber of Node's channel `http.server.request.start` clears the store; HTTP/2 has no such channel in Node.js 20, so a subscriber of `net.server.socket` adds the same listener to each server's `stream` event.

**Test.** `http.test.ts`: "neither a request nor a transaction inherits runLocal", "an HTTP/2 route does not inherit the runLocal of listen", and "a route without the middleware does not inherit the runLocal of listen".

**Cost.** None.
