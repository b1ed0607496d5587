# One resource filled the memory budget

**Found by** a model that read the code (K29).

**Symptom.** Bulk transactions filled the budget, and rolled back while their database was down. All begins were refused until it returned.

**Cause.** Only a resource's backlog was limited, but every lock of an open transaction can become backlog.

**Fix.** The limit of 16 times the free memory applies to a resource's total size, including the request. Only resources below 2% of the budget use the reserve above 90%.

**Cost.** If a few resources fill the budget, their acquires are refused before begins are. A model then showed that three backlogs passed 90% and stopped all begins (fixes4/01). A group with few transactions may now begin above 90%, and a backlog there gets an eighth of the rest.
The open bulk transactions of about seven unreachable databases can still fill the budget; only a fixed share per resource would avoid that,
and with 120 resources it would not hold the backlog of a ten-minute outage.

**Test.** `MemoryBudgetTest.openTransactionsOfOneUnreachableDatabaseLeaveMemoryForTheOthers` and `backlogsOfManyDatabasesLeaveMemoryForTheOthers`.
