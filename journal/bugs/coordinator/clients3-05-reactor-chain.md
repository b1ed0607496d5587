# A Reactor chain joined another request's transaction

**Found by** a model, testing (clients3/05).

**Symptom.** A request without a transaction waited for a cached token. Its confirmed debit was undone with the transaction whose thread had fetched the token

**Cause.** Only a subscription inside a transaction was marked, so the inner subscription of `flatMapMany` looked like a new chain

**Fix.** Every subscription is marked, which costs one operator each. The connector also runs without the thread's transaction. JDBC inside such an operator still uses that of the thread

**Test.** `CallFaultTest.chainWithoutTransactionDoesNotJoinThatOfTheEmittingThread`
