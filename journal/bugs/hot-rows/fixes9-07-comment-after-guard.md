# A comment turned a debit into a write lock

**Found** by a model, testing the real system (fixes9/07). A debit with `(quantity >= 1) /* guard */ AND id = 1` waited for other debits. A regression.

**Cause.** `ReservationShape` took the comment for an operator.

**Fix.** The lexer masks the comments and strings of the predicate first.

**Test.** `UndoneDebitTest.debitWithCommentOrStringBesideItsGuardTakesAReservation`
