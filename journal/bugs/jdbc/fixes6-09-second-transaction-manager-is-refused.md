# A second transaction manager is refused during a suspension

**Found** by a model, testing the real system (fixes6/09). A `NOT_SUPPORTED` method changed an entity and then began a JDBC transaction.

**Cause.** Its own entity manager was taken for that of the suspended transaction.

**Fix.** The check skips a synchronized entity manager, which a new local transaction never reuses.

**Test.** `SuspensionTest.secondTransactionManagerRunsBesideAnUnflushedChange`
