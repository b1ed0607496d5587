# A result from a field, or of an inner transaction, leaves before the decision

**Found by** a model, testing the real system. The status was 200 for a rollback if the transaction took the handler's future or `DeferredResult` from a field and
completed it before the handler returned, on any thread. So it was if an inner `REQUIRES_NEW` transaction completed it later, and rolled back while the outer one committed.

**Cause.** `EarlyResults` searched only the arguments, and compared their state at the begin and at the decision. That comparison cannot be applied to shared state:
every rollback would fail each result that another thread had completed meanwhile. After the handler's return, `DecisionListeners` asked only the outermost transaction.

**Fix.** A result depends on all undecided transactions of the thread that completes it.

- `ObservedResult` adds a callback at the begin, and so learns that thread. That makes it safe to search the fields of all components too (`ResultSearch`).
- A thread in `join` can run a future's callbacks instead of the completing one. The stack shows that (`journal/bugs/jdbc/fixes13-01-04-wrong-completer.md`).
- A stage of a complete future has no reference to its source. So `RequestTransactions` links a request to the transactions that it begins; if one completes a future with a value, it counts for any result but an argument of the transaction that has completed it.
- A participant's result follows the same rule, and so does a gRPC status. The rollback of an inner transaction discards the output that it has written.

**Cost.** Each begin visits the fields that can hold a result, up to 2,000 objects for each; a service without such fields visits none. On one thread, without a cluster, the search took 2 µs with an empty map, 15 µs with 100 unset futures and 0.26 ms with 100,000. A cached future that a rolled-back
transaction has completed gives 500 until it is replaced. A request that recovers from the rollback of its own transaction gives 500 if that had completed a future with a value.

**Still open.** A result that becomes reachable only after the begin, and a stage of a future that a worker without a link to the request completes, if that stage is created afterwards or runs on another thread. No code of the starter runs between the creation and the completion of the first, or knows the source of the second.

| Rejected | Why |
|---|---|
| Fail a complete result if any concurrent transaction rolls back | It fails unrelated requests |
| Fail it if any transaction of the request rolls back | It fails the usual `catch` with `completedFuture(fallback)` |
| `obtrudeException` on the source at the rollback | Stages that exist keep their value, and the application's own signals would break |
| Instrument `CompletableFuture.complete` | It needs a Java agent, which a library cannot rely on loading |

**Test.** `SharedResultTest`, three of whose tests are expected to fail; `EarlyResponseTest.stageOfEarlyFutureFollowsTheOutcome` and `earlyResultFromSharedStateFollowsTheOutcome` now pass.

**Closed** in release 0.4 by `journal/decisions/spring/transactional-results.md`, which deletes the classes named here.
