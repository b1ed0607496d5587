# A plain future gave a handler its value before the decision

**Found** by a model, testing the real system. 10 of 10 requests got 200 from a transaction that then timed out.

**Cause.** A plain future does not record which transaction has completed it.

**Fix.** **Partial.** A plain, incomplete `CompletableFuture` among an initiator's arguments is replaced by a substitute, which passes its value on at the commit. Unlike the search of release 0.3, it guesses nothing about requests.
A future in a field or inside an argument remains open. Its handler makes the same calls as one that waits for unrelated work, so the only safe rule would hold every response for every open transaction of the process.

**Test.** `ScopeTest.futureArgumentGetsItsValueAtTheCommit`

**Cost.** One type check for each argument.
