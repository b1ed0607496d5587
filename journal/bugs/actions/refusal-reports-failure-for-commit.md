# A refusal reported a failure for work that committed

**Problem.** Two refusals of the starter follow the application's work: a value that a thread without a scope gives to a transactional result, and the first asynchronous
result of a handler whose declared type hides it. Both threw `IllegalStateException`, so the request got 500 although its transaction could commit, and a retrying client paid twice.

**Neither outcome can be known.** A worker after its commit gives the starter the same events as a thread that has lost a transaction which later rolls back
(`journal/bugs/actions/worker-rollback-fails-first-request.md`). A plain future does not record which transaction completed it.

| Option | Verdict |
|---|---|
| Accept the value | A success response can follow a rollback |
| Refuse before the commit, or at startup | The completion, and the returned type, appear only after the commit. Requiring a declaration on every `Object` handler and route was rejected in `journal/testing/testing-calls.md` |
| Wait for every transaction of the process that overlaps the result, and report a commit if all commit | Not built. It passes the developer's tests and reports unknown outcomes only under load. It needs a registry of all transactions, polls for all incoming calls, and misses a task that outlives its transaction |
| Report an unknown outcome, always | Chosen. It is true, does not depend on timing, and so appears in the first test with its remedy |

**Mechanism.** Both refusals throw `OutcomeUnknownException`, so the application's handler for unknown outcomes applies. Without a handler, that exception became the
container's 500, like a rollback. `TransactionFilter` now answers every unhandled one with 504 and `Quorate-Outcome: unknown`. The same class had two more members: a result whose
transaction's outcome has expired, and `AsyncContext.complete` in a transaction whose commit gets no reply. Both now report an unknown outcome.

**Changed tests.** `journal/testing/changed-tests-waits.md` lists them.
