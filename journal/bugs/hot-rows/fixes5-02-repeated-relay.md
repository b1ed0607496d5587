# A repeated relay with a cache commits twice

**Found by** a model, testing (fixes5/02). A request with a header from `getHeaderValue()` is repeated, and its second execution makes one call fewer before the debit.

**Cause.** A call's tag derives from its index, so the two debits have different tags.

**Fix.** The header lists the executions of the callers whose receipts do not reach the initiator. Before its first acquire, a callee enlists an empty, read-only marker branch for each,
whose id has that call and execution. The home group rolls back if a marker differs in its execution from another marker or a prepared branch of the same call. No message, log or snapshot field is added.

**Cost.** Only behind the recipient of a `getHeaderValue()`: one more round trip per callee, and one member per such caller. A repeated callee that only locks or waits also rolls back.
Markers miss a repetition once in 262,144, and confuse two calls once in 67 million.

These were only reasoned about:

| Option | Problem |
|---|---|
| Callees inherit the first recipient's tag and execution | A repetition of an inner call is then missed, and branch ids collide |
| Two levels of tags in the branch id | About 14 bits each, so false rollbacks are frequent |
| Reuse the tag of a call that wrote nothing | It misses concurrent calls, and writes at another depth |
| Derive the tag from the URL | It misses URLs with generated ids |
| Log each branch's chain of calls and executions with its enlistment | Exact, and untried. It changes the header, the acquire, the log and the snapshot |

**Test.** `CallFaultTest.repeatedRelayWithoutReceiptWhoseCallsDifferRollsBack` and `repeatedInnerRelayWithoutReceiptWhoseCallsDifferRollsBack`.

**Closed** in release 0.4 by `journal/decisions/coordinator/mandatory-receipts.md`.
