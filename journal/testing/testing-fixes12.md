# Test of six fixes in the JDBC wrapper and the starter

The tester is a model. It tested 91dfbe14 for the changes bb2bbc4c, d824cab2, 53129e13, 2cd3c0f9, b186d993 and 38e329ef, with three node processes,
PostgreSQL, MariaDB, MySQL, SQLite and Spring Boot 4 services. "Regression" means that the case passes at 49060827, which precedes all six.

## Finds

Each repeats, and has a control that passes.

| No. | Change | Kind | Result |
|---|---|---|---|
| 01 | 2cd3c0f9 | Regression | A buffer that a `@TransactionalEventListener` sends is shared with `REQUIRES_NEW`: a rolled-back message is sent, or a committed one lost |
| 02 | b186d993 | Regression | With Reactor, the commit does not wait for an upload's source: its write is lost and its exception ignored |
| 03 | b186d993 | Regression | An upload arrives empty and commits: its source misses the caller's uncommitted rows, or a 307 meets a one-shot body. Also on Spring Boot 3.5 |
| 04 | 38e329ef | Gap | A future among the arguments gives 200 before a rollback: completed through the common pool, in a generic field, or with overlapping transactions |
| 05 | 2cd3c0f9 | Gap | `CALL`, `DO` and statements created earlier write on an unwrapped replica, and survive the rollback |
| 06 | 2cd3c0f9 | Gap | A pool or lazy delegate that selects a schema loses a mutable tenant key, and writes to the default schema |
| 07 | d824cab2 | Regression | An unreplayable upsert evaluates side effects twice, and stores 2 for 1 |
| 08 | bb2bbc4c | Gap | `FOUND_ROWS()` is wrong, not refused, after a procedure or a view, and in a query with a table |
| 09 | 53129e13 | Race | An independent write gets a needless 40001 in 11 of 80 runs; the change's own test failed in 2 of 6 runs |

## What held

- **Repeated queries and early lock releases under load** (`lib/RepeatedQueryLoad.java`), on three servers, 50 s without faults and 100 s with ten pauses
  (one of a majority) and a kill. None of 4,456 undone values was saved. The 11,341 saved rows were exactly the confirmed ones; 1,191 followed a lock release, and none repeated it.
  At 49060827 the same checker reports 103 saved undone values. Rejections without an undone value did not increase (691 against 833).
- 28 scripted releases (shared, all, parameterized; local and global): each replays, or fails if it had read the undone value.
- 228 comparisons with the bare drivers, of which 182 passed, some by a refusal. Ordered writes with 18 key types were undone exactly. Surplus parameters, read-only
  writes and failed batches with keys showed no new difference. The others are finds 07 and 08, refusals, the leads below, and 13 cases that the harness could not run.
- 55 uploads through five HTTP clients: no source that failed in mid-body led to a commit.
- String tenant keys in all four suspensions; early futures in a declared field, a lambda and a `List.of`.

## Changed tests (step 5)

| Test | Verdict |
|---|---|
| `UploadStreamingTest`, two inverted assertions | **Weaker alone, as strict with `CallFaultTest`.** The old assertions showed that the interceptors run in a transaction; the new ones would also pass without them. `uploadStreamsAndFollowsTheOutcome` checks that through the outcome, for both client types, and `otherBodiesArriveInFull` checks JSON's buffering. No test covers what the buffering gave in finds 02 and 03 |
| `SessionKnownIssueTest.surplusParameterIsRejected`, deleted | **As strict in effect.** It was an expected failure. `DriverValidationTest` compares rejection, count and rows with four bare drivers, but accepts any `Throwable` where the old test required `SQLException`; assert that type again |
| `SessionKnownIssueTest.transactionThatReleasesSessionLockWaitsForGlobalLock`, renamed and given a write | **As strict.** `SessionLockReleaseTest` now requires the old case and counts the holds. It uses an exclusive lock instead of a shared one; the shared one passed on the real system |
| `ReadKnownIssueTest.newRunOfAScanDoesNotHideUndoneValue`, moved | **Stricter**: it must pass, and requires 40001 |
| `ReadKnownIssueTest.retryThatReadsANewRowDoesNotSaveUndoneValue`, inlined | **As strict**: same steps and assertion |
| `LifecycleTest.replicaIsReadableAfterReadOnlyTransaction`, `LocalTransactionTest.initiatorKeepsResourceThatIsBoundInTheScopeOfItsCaller` | **Stricter**: only `@ExpectedToFail` was removed |
| `MysqlCaptureTest`, `SuspensionTest`, `CallFaultTest`, `EarlyResponseTest`, `EarlierReadTest` | **As strict**: additions only. The new case in `EarlierReadTest` fails now and then because of find 09; fix the code, not the test |

## Not tested

Network partitions, database restarts, the sort-memory case with large rows, concurrent upserts' deadlocks, JPA with open-in-view, HTTP/2, and the heap use of uploads.

## Leads

- A `ProblemDetail` as the result of a rolled-back transaction gives 500 instead of its status.
- With Apache or Reactor, a source that ends before its `Content-Length` blocks the call for over 12 s.
- A thread that waits in `join()` can run Spring's stage of a future without the transaction, as in find 04.
- Two suspended writers each count as the other's third party, so the new polling loop should last until the timeout. An interrupted thread would poll without a delay.
- Older differences: after a failed upsert, MySQL's `SHOW WARNINGS` has the wrapper's deprecation warning; with `readOnlyMode=always`, SQL `BEGIN`, a failed write and `COMMIT` give 25P02.
- The README's known issues still list uploads in a transaction, the replica read with open-in-view, and immutable tenant keys, which these changes address.
