# A debit failed although a credit of 0.2 had committed

**Found by.** A model, testing the fix of history/01.

**Symptom.** After an upgrade with pending confirms, debits failed with 23514.

**Cause.** Deleting deferral also deleted the wait of a failed debit for deferred credits, and its tests no longer had such a credit.

**Fix.** The wait is restored. Nothing creates those marks any more.

**Test.** `ReservationTest#failedDebitFollowsOutcomeOfDeferredCredit`, with the marks, vote and record of 0.2.
