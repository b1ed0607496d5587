# On MySQL, one undecided event stops the relay in prepared mode

**Found by** a model, testing the real system. The events of 19 of 20 transactions waited for up to 25 s. Events of prepared branches also had the transaction id 0.

**Cause.** For a large batch, MySQL scanned the small table, and the deletion waited for the prepared row.

**Fix.** The deletion and the update of failures force the primary key. A branch stores its transaction's id.

**Test.** `ProgressConformanceTest.undecidedEventDelaysNoBatchOfOtherKeys`.

**Cost.** None.
