# A backlog used the reserve for open transactions

**Found by** a model that read the code (core/07).

**Symptom.** Above 90% of the memory budget, an unreachable database got new branches again.

**Cause.** The backlog check ran only while memory was left for begins.

**Fix.** Past that, a resource whose backlog exceeds the 10% reserve is refused.

**Test.** `MemoryBudgetTest.backlogGetsNoneOfTheReserveForOpenTransactions`.
