# The undo of a debit subtracted more than a counter had received

**Found by** a model, testing the real system. Outside strict mode, `sold = sold + 1000` stopped at the maximum of `SMALLINT`, and the undo subtracted 1000. On SQLite the sum became a float.

**Cause.** A debit records its amounts, not images, and checked only that the column can store the amount.

**Fix.** On MariaDB and MySQL the debit's predicate also requires that each sum fits its type. SQLite checks the row that it reads anyway. Otherwise the statement
runs under the write lock with images, and clamps or fails as without the wrapper.

**Test.** `LossyValueTest#debitWhoseSumOverflowsIsUndoneExactly`.
