# Buyers of the last units deadlocked if the debit also counted the sale

**Found by.** A model that tested the fixes of reads. With `quantity = quantity - 1, sold = sold + 1`, 9 to 16 of 48 buyers of three units failed as deadlock victims.

**Cause.** A debit gets its marks before it runs, so a failed buyer holds those of its addition to `sold`. The read of a failed debit matched every addition to its row, and so the failed buyers waited for each other.

**Fix.** That read already has a key for each column that the predicate uses, so it omits the key of the whole row. It keeps that key if the predicate uses a generated column or the whole row. The reservable column itself has [its own check](../../decisions/hot-rows/failed-debits.md).

**Test.** `FailedDebitTest#failedDebitIgnoresTheAdditionOfAnotherFailedBuyer`.

**Cost.** None. By reading, failed buyers whose predicate compares `sold` can still deadlock.
