# A fraction in an integer column of SQLite escaped the lower bound

**Found by.** A model that tested the real system. A debit of 30 from 10.5 committed -19.5.

**Cause.** Since b6d5efcf such a debit takes the write lock. That path compares the images with the bound, and skipped floats, as it always had after a fractional amount.

**Fix.** It compares floats too, including infinite ones.

**Test.** `SqliteUndoTest#lowerBoundAppliesToFractionInIntegerColumn`.
