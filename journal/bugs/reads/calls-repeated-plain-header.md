# A repeated call without a receipt committed twice

**Found by** a model, reading the fix of spring/05.

**Cause.** Below `getHeaderValue()`, no receipt reaches the initiator.

**Fix.** Every header has a call id. Such a callee's branch ids carry 32 bits of it, and 22 random bits of the execution. The home group rolls back if two prepared members
have one call and two executions. A callee derives the ids of its own calls from the incoming one, so a repeated relay is noticed in the services behind it.
No message or log field is added. A repetition is missed once in 4 million, and two calls are confused once in 4 billion. One value can no longer serve two writers.

**What no fix can do.** A dropped request and a header that was never sent, or whose recipient only read a cache, give the initiator's library and the nodes the same events.
Only a receipt tells them apart, which is `beginCall`.

**Tests.** `CallFaultTest.repeatedRequestWithoutReceiptRollsBack`; `droppedRequestWithoutReceiptRollsBack` is expected to fail.

**Closed** in release 0.4 by `journal/decisions/coordinator/mandatory-receipts.md`.
