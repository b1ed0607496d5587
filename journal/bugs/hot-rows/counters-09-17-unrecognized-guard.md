# A guard that was not recognized counted as none

**Found** by a model, testing the real system (counters/09 and 17). `can_pay(account, 10)` spent an undecided credit, and `quantité <= 5` committed on an undone debit.

**Cause.** Guards were found by regular expressions. A use of the whole row has no column name, and `\b` does not match beside a letter outside ASCII. Without a match, the statement qualified.

**Fix.** `GuardParser` works on tokens, and accepts only AND and OR of comparisons with one exact form. A use of the whole row takes the write lock. Conditions on other columns, such as `deleted_at IS NULL`, and a limit on the left no longer prevent a reservation.

**Test.** `AdditionFormTest.guardOfTheWholeRowSpendsNoUndecidedCredit`, `comparisonOfANonAsciiColumnIsNoMinimum` and `minimumBesideOtherConditionsTakesAReservation`

**Cost.** None.
