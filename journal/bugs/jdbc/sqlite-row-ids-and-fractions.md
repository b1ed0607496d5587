# SQLite: row ids without a primary key, fractions in a counter, and a replayed savepoint

**Row ids.** A model listed it as a known issue. A table without a primary key had no row id in its images. Its records now carry one, which is
in no lock key and only chooses among equal rows, because `VACUUM` may change it. The first attempt put it into the lock key and broke joins.

An id that another insert has taken stays lost. SQLite gives a new row the highest id plus one, and that transaction may have committed, so one of the two rows
must have another id. Only a lock on the whole table would prevent that.

**Fractions.** A lead of `journal/testing/testing-fixes1.md`. An integer column can hold 0.1, and `0.1 - 3 + 3` is another float. Such a debit now takes the write lock.
That costs each debit on SQLite one more query.

**Savepoints.** `DriverBehaviorPropertyTest` failed once, and a loop then failed in 29 of 60 starts. The driver reports the count of the last write for
`SAVEPOINT`, and a replay compared it. It no longer does.

**Test.** The last three tests of `SqliteUndoTest`. Expected to fail: `UndoKnownIssueTest#undoRestoresRowIdThatAnotherInsertHasTaken`.

The taken row id is **closed** by [implicit-row-ids.md](../../decisions/undo/implicit-row-ids.md).
