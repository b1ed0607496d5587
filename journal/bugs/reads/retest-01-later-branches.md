# The first rule for later branches missed two cases, and failed ordinary debits

**Found by** a model that tested the fix of [half a transaction](shop-01-half-of-a-transaction.md).

**Symptom.** A query still returned `NEW 0` if the later branch updated the order in its second statement. Another returned a credit without the later debit of the same transaction. A debit after a query of its row failed with 40001 once another checkout with two branches had committed.

**Cause and fix.** [The decision](../../decisions/reads/multi-branch-writers.md#options) has a table of all three.

**Test.** `MultiBranchReadTest#secondRequestOfABranchSharesAHeldKey`, `DecidedReadTest#creditIsNotReturnedWithoutTheLaterDebitOfItsTransaction` and `DecidedReadTest#debitAfterAQuerySurvivesAnotherCheckoutWithSeveralBranches`.

**Cost.** A check of a reservable column carries the keys of its debits. It is stale beside any credit of a transaction with several branches in that database, so a row with continual such credits needs a pause.
