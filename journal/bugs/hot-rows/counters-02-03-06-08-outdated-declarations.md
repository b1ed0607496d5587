# A check succeeded under outdated declarations

**Found** by a model, testing the real system (counters/02, 03, 06 and 08). A query returned an undecided or undone credit: on an instance that was cut off or had started in an outage, after a change during its own run, and on a lagging replica.

**Cause.** A reservation has no write lock, so only a reader that knows the reservable column has keys for it. Only a reply of the coordinator proves that the reader's declarations are current, and even then only a snapshot query acted on it.

**Fix.** Each reservation marks a hash of its table's reservable columns. A check in the database or on a replica adds one key for each table, which matches every other hash. For a table without reservable columns it adds the keys of all reservations, which also match those of release 0.4. A query whose plan is outdated after its check is planned again. One hash for the whole resource was rejected: an outdated instance could then read no table beside any reservation.

**Test.** `ChangedDeclarationsTest.checkInTheDatabaseMatchesACreditOfAnUnknownReservableColumn` and `queryThatWasPlannedBeforeTheChangeWaitsForACredit`, `ReadReplicaTest.formerReservableColumnRevealsNoDebitWhoseUndoTheReplicaLacks`

**Cost.** One more mark of 8 bytes for each table that a branch reserves in, and no request. A reservation by release 0.4 lacks the mark, so a reader misses it if it knows other reservable columns of that table.
