# Added groups were not checked against the heap

**Found by** a model that tested the real system (input/11).

**Symptom.** `groups add --total 1800` ran until the node ended with `OutOfMemoryError`.

**Cause.** The check multiplied by the founding group count.

**Fix.** It uses the current count for a new replica and for the budget. The check at startup keeps the founding count, so that a cluster that has grown still starts.

**Test.** `HeapLayoutTest.addedGroupsCountAgainstTheHeap`.
