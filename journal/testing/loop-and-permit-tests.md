# Two tests that had become less strict

A model that read the changed tests found both.

**`LoopAssignmentTest`** measured the loops with the estimate that it tests. It now has costs that are computed by hand from the workload.
Its earlier assertion, that the databases of one service get different loops, fails and cannot return. With one `stock` database on each of 30 loops, some loop is at least 3% above the mean, and the test now requires 2%.

**`BusyTableReadTest#lastQueryOfARepeatableReadNeedsNoPermit`** had an undone writer, and a concurrent change of the row that the report had already read.
That case now fails with 40001 on PostgreSQL, MariaDB and MySQL, because the undo invalidates the snapshot and the replay reads the changed row. It also does after an earlier report has failed, and if the writer uses another table. Release 0.4 answered it.
`lastQueryWithoutAPermitOmitsAnUndoneInsert` restores the undone writer without that concurrent change.
