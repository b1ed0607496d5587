# Loosened tests

**Found by** a model that read `journal/testing/changed-tests.md` (K67, K73). The restored cases pass on unchanged product code.

| Gap | Now |
|---|---|
| Delays of 6 and 2 ms | `LeaderBalanceTest.onlyTheMuchSlowerNode*` asserts the move, and that none follows |
| Overloads below twice the capacity | `AdmissionWindowTest.mildOverload*`, from 1.1 times |
| Peers before clients | `FlushQueueTest` |
| `OverloadTrial` has no deadline | Unchanged. Only the JDBC wrapper sheds by deadline, which the trial does not run; `PoolQueueTest` covers it |
| `BatchingTest` permits 20 ms | Unchanged. It asserts the documented delay to the millisecond |
| A label is printed once | The example has no label. `LocalTransactionTest.listenersFollowTheGlobalCommit` asserts exactly one call |
