# An event follows an outer or an ended local transaction

**Found by** a model, testing the real system. With two data sources, 10 of 10 events followed the outer transaction. In an after-commit listener with `auto-commit=false`, 10 of 10 were discarded. A `@GlobalTransactional` listener of a local transaction was refused, and Spring only logged that.

**Cause.** The transaction was guessed from the thread's bound connections, which have no order and stay bound after the commit.

**Fix.** `LocalTransactionStack` records the statuses of the manager beans, including participating ones, and when each has ended. An event joins the innermost. After the end it is committed at once on the same connection; deferring it to the cleanup would report a failure to a caller whose transaction has committed. That commit includes any SQL that the callback has run before, as a pool with autocommit already did. A global transaction begins after the ended one's resources have been unbound. Several transactions, of which one has a manager that is no bean, are refused outside a global transaction.

**Test.** `EventTransactionTest`, in both modes.

**Cost.** One small object for each local transaction.
