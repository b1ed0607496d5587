# An independent write fails after a read before the transaction

**Found** by a model, testing the real system (fixes6/04). Every `REQUIRES_NEW` audit write of such a request failed with 40001.

**Cause.** The request's earlier query matched the locks that the suspended transaction took later.

**Fix.** Such a query is first checked as a branch of each suspended transaction, which ignores that one alone. It costs one request per query. If a third transaction is undecided for the same query, the write still fails.

**Test.** `EarlierReadTest.laterWriteOfTheSuspendedTransactionFailsNoIndependentWrite`
