# The guard of an amount of 0 reported a false shortage

**Found** by a model, testing the real system (counters/16). `balance = balance - 0, points = points + 1 ... AND balance >= ?` counted 0 beside an undecided debit.

**Cause.** The statement's direction came from the signs of its amounts, so it ignored debits.

**Fix.** A failure ignores debits only if every amount is positive.

**Test.** `AdditionFormTest.guardOfAZeroAmountGetsWhatAnUndoReturns`

**Cost.** None.
