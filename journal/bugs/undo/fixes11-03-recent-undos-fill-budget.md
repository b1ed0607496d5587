# Recent undos filled the memory budget of an idle cluster

**Found by** a model that tested [their introduction](../reads/core2-04-repeated-reads-deadlock.md) on the real system (fixes11/03).

**Symptom.** After 5,500 resources had each rolled back eight transactions, a node with 512 MiB refused all work, permanently.

**Cause.** Each resource kept up to 32 KiB, and evicted only for its own next undo.

**Fix.** A group's recent undos have a common limit, like its undone keys: a sixteenth of the budget for all groups of a node. The resource with the most loses its older half.

**Cost.** With hundreds of resources that all roll back, a repeated read is needlessly stale after fewer undos.

**Test.** `MemoryBudgetTest.appliedUndosOfManyResourcesLeaveTheBudgetFree`.
