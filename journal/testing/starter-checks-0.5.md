# The starter's last checks of release 0.5

They ran with the product sources of 8f370e5d and the two fixes c2a7abc1 and d43cd6ee. All programs were separate processes, with PostgreSQL, over loopback, on 8 shared cores with a load of 55 to 90. No run was repeated or left out.

## starter/10 on Spring Boot 3.5

The script uses the `@Retryable` of Spring 7. A copy uses that of Spring Retry, with the same exception, six attempts, delay of 200 ms, pause and check.
On Spring Boot 3.5.16, all 6 orders committed once and got their receipts or redirects: twice with undo records, once in prepared mode, and once without the pause.
The second run with undo records had Spring Retry's debug log, which shows a second attempt for each of the 6 orders. So the copy does reach the retry.

## starter/load-check

Each run had 120 s of load. The script has no seed of its own, so a launcher seeded Python's generator. Its threads share that, so a seed does not reproduce the order of the faults.

| Seed | Spring Boot | Mode | Kills, pauses and crashes | Commits | Unknown answers | Violations |
|---|---|---|---|---|---|---|
| 46101 | 4.2.1 | Undo records | 14 | 1,269 | 15 | 0 |
| 46102 | 4.2.1 | Prepared | 14 | 1,369 | 11 | 0 |
| 46103 | 3.5.16 | Undo records | 19 | 1,192 | 2 | 0 |
| 46104 | 3.5.16 | Prepared | 17 | 1,079 | 8 | 0 |

## The open wrong answers

Two rows of the known issues got another attempt: [wrapped tasks](../bugs/spring/wrapper-hides-future.md) and [null ids](../bugs/spring/null-id-shares-key.md). For the others, a model read the earlier arguments again, found no small fix that keeps correct programs working, and built none.
Each row has a test that is expected to fail:

| Row | Why it stays open | Test |
|---|---|---|
| A timeout that Quorate cannot see | [A correct program leaves the same trace](../decisions/spring/lost-results.md) | `FutureProgramTest.fallbackAfterGetNowRollsBack` |
| A completion service's timed wait, or an immutable wrapper | Nothing can hold the completion for a caller that polls | `TaskWrapperTest.timedPollOfCompletionServiceRollsBack` and `timedGetOfDebitInARecordRollsBack` |
| A task that ends before its `allOf` | A task that was joined first leaves the same trace | `FutureProgramTest.timeoutOfAllOfThatIsCreatedAfterTheDebitRollsBack` |
| An error that a chain handles | It equals the error of a later lookup | `ScheduledResultTest.handledErrorAfterTheLastChangeOfThreadsRollsBack` |
| An unwrapped thread | [It equals a job](../bugs/spring/starter-K4-common-pool-is-no-entry-point.md) | `ScopeTest.requiredMethodOnUnwrappedThreadDoesNotSurviveTheRollback` |
| A callback changes an entity | [An assignment causes no event](../bugs/spring/callback-changes-loaded-entity.md) | `SuspensionTest.callbackDoesNotChangeAnEntityThatItGetsFromTheFuture` |
| A plain future in a field | [It does not record its transaction](../bugs/spring/starter-K8-plain-future-precedes-decision.md) | `ScopeTest.capturedFutureGetsNoValueOfARolledBackTransaction` |
| A null id with another name | It equals a null coupon | `KeyExpressionTest.absentIdWithAnotherNameIsRefused` |
| A called service's inner transaction | [Only the response reports it](../bugs/spring/callee-unknown-outcome-is-repeated.md) | `CalleeOutcomeTest.innerCommitIsNotRepeatedAfterLostResponse` |
| A repetition after the retention | Bounded memory cannot keep every key | The coordinator's `BusinessKeyTest.repetitionAfterTheRetentionIsADuplicate` |
