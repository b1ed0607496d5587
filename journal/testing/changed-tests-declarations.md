# Tests that changed with the logged declarations

| Test | Change and reason |
|---|---|
| `RenamedSchemaTest#undoReachesSecondSchemaThatHasBecomeAnotherResource` | Now `#undoReachesSecondSchemaThatAnotherResourceHasTriedToUse`. It also asserts that the second service is refused; the other assertions are unchanged |
| `RenamedSchemaTest#undoKeepsWritesOfTheResourceThatItsSecondSchemaHasBecome` | Drops the claim first, as for a write of release 0.3, because the second service could not start otherwise |
| `ChangedReservationsTest#debitsThatAddToFormerReservableColumnStayConcurrent` | Moved to `DeclarationSwitchTest`, at format version 3. At version 4 the new column is not reservable until the earlier debit is settled |
| `ReservationTest#concurrentDebitsStopAtLowerBoundAndReturnedUnitsSellAgain` | The third debit now waits for the returned amount instead of failing at once. A fourth gets 23514 once the others have committed |
| `PendingCreditTest#failedDebitFollowsOutcomeOfCredit` | Its last debit counted 0 beside an undecided one, which was the bug. It now must wait, and counts 0 after that commit |

**Review.** The list matches the diff, and each replacement is as strict. `debitsThatAddToFormerReservableColumnStayConcurrent` no longer covers version 4, where such debits
wait for each other until the change is logged; that costs time only.
