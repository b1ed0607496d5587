# Results that know their transaction

Status: current.

**Problem.** Release 0.3 searched a transaction's arguments and all components for unset futures at each begin, added callbacks to learn the completing thread, and linked
threads to requests. Seven tests were still expected to fail. Three got 200 for a rollback: a result that became reachable after the begin, and two stages of a future that a worker completes.
Four got 500 for a commit, after which a retrying client pays twice. `journal/bugs/actions/worker-rollback-fails-first-request.md` shows two programs that give the starter the same events and need
different answers, so no further heuristic could be right.

| Option | Verdict |
|---|---|
| Hold the response for the request's transactions | A queue's worker has no link to the request |
| Instrument `CompletableFuture` | It needs a Java agent |
| Subclasses whose completion takes effect at the decision, and a startup check of declared types | Chosen. Every derived stage is right without further code |
| Also read a handler's bytecode, to accept `return service.asyncMethod()` without an annotation | Not built. Extracting a method would then stop the startup, and the rule could not be stated in a sentence |
| Check only the returned value, and let `@Async` return the subclass | The refusal would follow the commit. It remains only for handlers whose declared type hides the result, which are then never run again |

The search took 2 µs to 0.26 ms per begin (`journal/bugs/spring/spring-shared-result-precedes-decision.md`). A begin or a join now allocates one attachment. The outcome is polled only
if a completion waits for a caller's transaction or for an unknown outcome.

**A rollback discards the value, and does not fail the result.** The first design failed it. But retry advice passes the same result to the next attempt, whose commit would
then be answered with 500. The cost is that a program which reports no failure waits for the request's timeout. It already did so if the exception preceded the completion.

**A value without a scope is refused.** Accepting it gives a silent 200 when a transaction hands the completion to an unwrapped thread. Refusing it also fails
`service.placeOrder(); result.complete(value)`, after the commit, but on every request, and so in the first test. Exceptions for the creating thread, or for a thread that
has just decided a transaction, were rejected: they would make the refusal depend on timing.

**Remains.** `@IndependentResult` is not verified. A handler that blocks on a plain future is invisible. `journal/testing/testing-calls.md` has the later changes to
refusals and to waits for `allOf`.

**Tests.** `SharedResultTest`, `AsyncHandlerTest`, `EarlyResponseTest`.
