# A repeated relay with a cache commits twice (open)

**Found by** a model, testing (fixes5/02). A request with a header from `getHeaderValue()` is repeated, and its second execution makes one call fewer before the debit.

**Cause.** A call's tag derives from its index, so the two debits have different tags.

**Not fixed, for lack of time.** These were only reasoned about:

| Option | Problem |
|---|---|
| Callees inherit the first recipient's tag and execution | A repetition of an inner call is then missed, and branch ids collide |
| Two levels of tags in the branch id | About 14 bits each, so false rollbacks are frequent |
| Derive the tag from the URL | It misses URLs with generated ids |
| Log each branch's chain of calls and executions with its enlistment | Exact, and untried. It changes the header, the acquire, the log and the snapshot |

**Test.** `CallFaultTest.repeatedRelayWithoutReceiptWhoseCallsDifferRollsBack`, expected to fail.
