# Tests that changed with commuting credits

A credit of a reservable column no longer takes the write lock; see [escrow.md](../decisions/hot-rows/escrow.md). No test was deleted.

| Test | Change | What guards the property now |
|---|---|---|
| `ReservationTest#writeLockAndReservationWaitForEachOther` | A credit and a debit far from the bound no longer wait for each other | It asserts that a debit which needs the credit waits, and that a credit waits for a write lock |
| `ReservationTest#debitMayAlsoAddToCountersAndSetModificationTime` | A debit that credits a second reservable column no longer waits | The same final values |
| `AuditCheckTest#creditThatOverlapsAnotherDeltaViolatesIsolation` | Now `creditOverlapsAnotherDeltaOnlyOnAReservableColumn` | `debitThatSpendsAnUndecidedCreditViolatesIsolation`, with a new check of the audit |
| `MemoryLocksTest` | It also compares the amounts | |
| `RandomCounterTest` | Its first version passed with exclusive credits. It then gained a bound in a column and local increments, and a read may now show the first of two additions of a transaction that commits | A read is still compared with the commits that overlap it. The first oracle counted only net amounts, and rejected 2 of 8 runs of the new table |
| `FailedDebitTest#buyersOfASoldOutRowQueueWithoutConnections` | It waits until at most three connections are borrowed, instead of asserting that at once | A thread enters the queue just before it returns its connection |
| `CombinedDebitTest` | Its wait for blocked statements also recognizes a plain `UPDATE` | |
| `DisjointReadTest#readsAddNoWaitFailureOrCoordinatorRequest` | One update precedes its two counts, because only a row's first update [requests its index marks separately](../decisions/hot-rows/exclusive-hold-time.md) | The same equality, now of one request instead of two |
| `CombinedDebitTest` | A follower that commits counts as waiting only once it is in its group. Any timed wait had counted too, so the row was sometimes unlocked too early | The same assertions |
| The simulator | Up to half of the branches use a row with margins, so each seed has another history | |

**Second reading.** The changes of `ReservationTest`, `AuditCheckTest`, `FailedDebitTest` and the oracle are as strict as commuting credits allow. The exclusive credit also protected a guard on a
column that the statement does not assign, which no test covered; see [testing-hot-rows.md](testing-hot-rows.md).

## The black-box check

`check_lock_exclusion` still counted a credit as a write lock, and reported 115 overlaps in one run. Each was between a credit and another reservation, which is the purpose of the change.
A credit now counts as a reservation, so it still may not overlap a write lock. The exclusion existed to keep debits from spending undecided credits, and `check_credit_spending` now checks that directly,
with a corruption of its own. In the same record, 47 debits ran beside an undecided credit, and none spent it.

## The order of two followers

`CombinedDebitTest#sumOfTheFollowersMustLeaveRoomForEachGuard` timed out once at a load average near 100, with one lock still held. It expected the second follower's guard to fail, which holds only if the first follower runs before it.
Followers run in any order once their leader has stalled for 1 s, and the other order is a valid success. That is the probable cause; the log does not show the order. Both followers now have the guard, so exactly one must fail with 40001 in either order,
and the final stock is the same as before.

Second reading: the old test was wrong, because a follower that succeeds in the other order is never committed by it, and keeps its lock until its timeout. The failure was not reproduced.
The new test fails if the sum omits the guards, or takes their maximum. It no longer detects a sum that has only the first follower's guard, for which the guards must differ and the order must be fixed.

A second reader found that version weaker: it would miss a sum that checks only the first follower's guard. An unguarded follower now precedes the two.

`CombinedDebitTest` failed once after 310 s, on MariaDB or MySQL. That time fits five followers that each blocked at the row for InnoDB's 50 s, while the test waited to see them in a group.
Why the first was not seen there is not known; it leaves a stalled group after 1 s. The wait now also ends for a follower at the row, as it did before it observed the group. No assertion changed.

`FailedDebitTest.refundDoesNotQueueBehindTheBuyersOfASoldOutRow` expected that the refunded unit remains. That held only because every buyer had its reservation before the refund.
A queued buyer now has none, so it may run after the refund and take the unit. The test requires that the stock and the buyers' counts add up to exactly one unit. Its wait for the refund is unchanged. No second reader has checked this yet.
