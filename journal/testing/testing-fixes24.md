# fixes24: 7c7cecfc, 081fe8be, 3f47f5a1, 3cc2e171 and 4e370ccb

A model tested 36f493ed on busy cores, and compared it with c552c87f. Up to 9a93ee01, no later code change is outside quorate-jdbc.

| Find | Result | Regression |
|---|---|---|
| 02, wrong answer | At the common pool's thread limit, `commit` throws `RejectedExecutionException`, and the transaction commits | No |
| 03, lost data | A stolen task writes through the open branch of a Spring local transaction, and is not refused. 2 to 13 of 400 confirmed inserts are lost | No; 081fe8be is incomplete |
| 01, needless failure | Read-only GETs in a transaction's own unwrapped `ForkJoinTask` subtasks roll it back: 13 to 24 of 50 commits succeed. The documents name only writes | 081fe8be, by reading |
| 04, delay | Late successes of one action admit more failing confirms of another: 7 s of delay instead of 2 to 3 s | Small; remains after 3f47f5a1 |

Each showed at least twice, and its control passed once. 01 to 03 showed on JDK 17 and 25.

**What held**
- JDK 25: the scripts of fixes21/01 to 03 and core6/04; the last also with three nodes and 750 ms callbacks.
- JDK 17: the scripts of fixes19/01 and 03 to 07; 152 of 152 requests through transaction-aware proxies (Boot 3.5.16), and both startup refusals; 72 of 72 template requests.
- 108 replica sequences on three databases: the only surviving writes are the known issue of autocommit mode on PostgreSQL.
- Both JDKs: wrapped, bound, computing and querying subtasks had no failure in 1,400 transactions. 40 requests with nested, repeated or buffered calls were atomic.

**Changed tests, by reading: each that exists at c552c87f is at least as strict as there**
- `LifecycleTest.unwrappedReplicaRefusesWrites` gains a case: stricter.
- `SharedResultTest.transactionThatWaitsBehindSlowStageDoesNotDecideTheResult` regains `@ExpectedToFail`: as at c552c87f.
- `TransactionContextTest`, `PhaseTwoWorkersTest` and `HttpPropagationTest` only gain tests.

The other changed tests are newer than c552c87f:
- `ReplicaWriteTest` is weaker than before 4e370ccb. It drops three assertions for autocommit mode on PostgreSQL: a function, a read-only pool's procedure, and a write after SQL `BEGIN`. Only the first has an `@ExpectedToFail` replacement.
- `PhaseTwoTest.onlyInstanceDrainsABacklogOfSlowCallbacksUnderLoad` keeps its load and limit. Its mock now sends `late_success_count`, so it no longer covers an older client.
- `TransactionAwareProxyTest.proxyBehindAnotherWrapperStopsTheStartup` gains two cases: stricter.

**Leads**
- fixes19/06 remains if an interceptor also changes the URL (seen on both JDKs, and at c552c87f).
- By reading, the exception of find 02 would make `HotDebit.awaitOutcome` skip `leaveGroup`.
- One further run of find 04 ended in its setup: the node did not listen within 10 s, under heavy load. It was not investigated.
- Not tried: node faults, mixed client and node versions, several action instances, and actions on JDK 17.
