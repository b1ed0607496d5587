# An addition did not increment the version

**Found** by a model, testing the real system (counters/04 and 05). After `balance = balance - ? * ?`, or after any addition while only its own instance declared the column, a stale save erased the amount.

**Cause.** The increment depended on the form that qualifies for a reservation, and on the logged declarations.

**Fix.** `VersionIncrements` adds it to every `SET` list that gives a reservable column anything but a plain value: of an `UPDATE`, also with a join, of an upsert, and of a `MERGE`. The instance's own columns count. A plain value, as in `balance = ?`, still gets none, because a mapper that excludes the column from optimistic locking would fail its own next save. If the version is in another table, only an `UPDATE` can increment it, and the other forms are refused.

**Test.** `AdditionFormTest.everyComputedAssignmentIncrementsTheVersion` and `additionIncrementsTheVersionWhileOnlyItsInstanceDeclaresTheColumn`

**Cost.** None.
