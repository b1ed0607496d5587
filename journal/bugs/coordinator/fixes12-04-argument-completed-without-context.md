# A future among the arguments leaves before the decision

**Found by** a model, testing the real system. The status was 200 for a rollback if the transaction completed the result through the common pool after the handler had returned,
if the result was in a field of the type `T` or `Object`, or if an overlapping transaction with the same argument committed first.

**Cause.** A late result on a thread without a transaction was never looked up; the search used only declared types; and the first transaction removed the shared entry.

**Fix.** `ObservedResult` keeps each transaction separately. Those with the result as an argument count whenever the completing thread has no transaction. The search reads `Object` fields.

**Cost.** If an application's own timer sets such a result, the response waits for the decision. The timeouts of Spring MVC and `CompletableFuture`, which the stack identifies, do not wait.

**Test.** `SharedResultTest.argumentFollowsTheOutcomeIfThreadWithoutContextCompletesIt` and `timeoutResultIsSentWhileTransactionIsUndecided`
