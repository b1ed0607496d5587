# One resource filled the memory budget

**Found by** a model that read the code (K29).

**Symptom.** Bulk transactions filled the budget, and rolled back while their database was down. All begins were refused until it returned.

**Cause.** Only a resource's backlog was limited, but every lock of an open transaction can become backlog.

**Fix.** The limit of 16 times the free memory applies to a resource's total size, including the request. Only resources below 2% of the budget use the reserve above 90%.

**Cost.** If a few resources fill the budget, their acquires are refused before begins are. A model then showed that three backlogs passed 90% and stopped all begins (fixes4/01). A group with few transactions may now begin above 90%, and a backlog there gets an eighth of the rest.

**Many databases.** The open bulk transactions of seven unreachable databases still filled the budget, at 2% each. That share now halves with each 1% that is used of the reserve, so the n-th large resource gets about 1/n of it.
A share in proportion to the free memory would shrink geometrically, and leave nothing after about 40. The first version refused a healthy resource after one commit, whose queue allocates 16 KiB; such bounded overhead is now left out of the size and the backlog.
The cost is that a healthy resource has the same share: with the default heap, about 1.7 MiB beside 10 such databases and 130 KiB beside 120.

**What an empty budget holds.** After all decisions, the test's cluster uses 508,192 bytes: 8 KiB for each of its 62 resources, which stay until they are retired, and 288 for the outcomes. The test asserts that sum.

**Test.** `MemoryBudgetTest.openTransactionsOfOneUnreachableDatabaseLeaveMemoryForTheOthers`, `openTransactionsOfManyUnreachableDatabasesLeaveMemoryForTheOthers` and `backlogsOfManyDatabasesLeaveMemoryForTheOthers`.
