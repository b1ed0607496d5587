# Business keys, declarations and resources could take all memory

**Found by** a model that tested the real system (limits/07, limits/10, limits/11 and input/05).

**Symptom.** During one database's outage, keys filled the reserve and no transaction could begin. After `groups add`, keys were refused far too early. Declarations and idle resources ended nodes with `OutOfMemoryError`, also at each replay.

**Cause.** A key was admitted by its own group's size times the group count, however full the node was. Declarations and resources were admitted without the budget.

**Fix.** The budget counts the node's keys and resources. Keys and larger declarations stop at 88% of it, and resources at a half. A full backlog therefore leaves keys only 3% more, and the default heap still holds only about 18 million keys.

**Test.** `BusinessKeyTest.keysLeaveTheReserveThatABacklogHasLeft`, `MemoryBudgetTest.declarationsLeaveMemoryForTransactions` and `resourceIsRefusedOnceResourcesFillHalfOfTheBudget`.
