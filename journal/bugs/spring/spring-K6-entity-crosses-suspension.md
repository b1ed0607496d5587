# An entity's change was lost or misattributed across a suspension

**Found by** a model, reading the code.

**Symptom.** With open-in-view, a change after the global transaction was not flushed, and a local transaction under `join(null)` committed a change of the suspended one. Other providers had no check.

**Cause.** The dirty checks ended with the global transaction, and needed Hibernate and the annotations.

**Fix.** Each case is refused. `RequestEntities` keeps the checks for later commits of the request. A local transaction does not begin over a changed entity of a suspended transaction. Another provider cannot suspend under open-in-view; without that, entities are detached as by Spring itself. A first version threw a `TransactionException` from `beforeCommit`, after which Spring does not roll back.

**Open.** The refusal is needless if the code would save the entity later. At the commit, that execution equals one that never saves it, and deferring the check lost a debit (fixes10/01).
`handlerMaySaveAnEntityAfterAnotherCommit` and `entityMayBeSavedAfterTheLocalTransactionThatChangedIt` are expected to fail.

**Test.** Three tests in `SuspensionTest`. The other provider is a stub.
