# An undo was parked because instances differed

**Found by.** A model that tested release 0.4. Two branches had different time zones, or only the writer had declared a trigger safe.

**Cause.** Phase two used the first branch's zone for all, and its own declarations.

**Fix.** Each branch's statements are undone in its zone, and the record's marks extend the declarations.

A third case remains on MariaDB and MySQL. After unguarded DDL has added a column to a table without a key, an undo cannot tell its row from one that differs only there.
On PostgreSQL, the inserted row has the `xmin` of its undo record, so the undo now deletes that one. A savepoint, a later write of the row or a rewrite of the table changes that, and the undo is then still a conflict.

InnoDB exposes no such column, and there the stored state does not determine the row. An undecided (5), a new column with the default 10, an insert of (5, 3) and a change of the default to 3 leave the same rows and definition as the default 3 and an insert of (5, 10). Choosing the row with the column's default was rejected: the default may have changed since, and the wrong row would be deleted silently. A shared lock on each prefix of a new row's columns would make the later insert wait, but adds a lock for each column to every such insert. Both were judged on paper.

A later model tried to refute this, on paper. InnoDB stores a table without a key in the order of insertion, so the two histories above do differ in a scan, and "delete the first match" is right for both.
It is wrong if a committed (5) precedes the undecided one and the new column has a default such as `UUID()`, or after `ALTER TABLE ... ORDER BY`. Neither leaves a trace once the default has changed. Recording the number of earlier equal rows would cover the first case, for a table scan in each insert, but not the second. So the rule would turn a reported conflict into a silent deletion of a committed row, and the conflict stays.

**Test.** `DifferingInstancesTest`. `AddedColumnTest#undoKeepsCommittedKeylessRowThatDiffersInAddedColumn` has the case on PostgreSQL, and `#undoAfterUnguardedDdlFindsItsRowBesideOneThatDiffersInAddedColumn` is expected to fail.

**Cost.** An undo that needs the writer's declaration loads its tables' definitions anew.
