# A second run of a scan hid the undone value of the first

**Found by** a model, reading the fix of fixes6/02. Another suspected the same for indexed queries (fixes9).

**Symptom.** A connection scanned an undecided price, scanned again after the undo, and saved the first price. After 2,100 runs, that also happened
to a query by a unique non-ASCII text on MariaDB and MySQL.

**Cause.** `ReadScope` kept only the latest run of a scan. Its compaction has no session, and so took every query whose keys need the database for a scan.

**Fix.** One rule for every query: a run is dropped only if the next run has given the application the same values, and that one is validated instead.
So an undo between two equal results no longer fails a write after an indexed query either.

**Cost.** A loop that polls by a scan on one connection can fail once with 40001, if an undo in the table has followed a poll whose result has since changed.
A write compares the recorded results of its unconfirmed queries.

**Test.** `RepeatedQueryTest`. Its seeded test requires 40001 exactly if a query has returned an undone value, and failed at seed 7 without the fix.
