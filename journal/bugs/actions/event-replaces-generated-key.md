# `LAST_INSERT_ID()` returned an event's sequence number

**Found by.** A model that fixed other bugs of the outbox.

**Symptom.** A connection inserted a row, published an event, committed, and stored `LAST_INSERT_ID()` in another row. That was the event's number. `last_insert_rowid()` and `lastval()` did the same.

**Cause.** The events are inserted in the application's session, into a table with a generated key.

**Fix.** On MariaDB, MySQL and SQLite, the key is read before that insert and assigned again. With undo records, the assignment waits for the connection's next statement, so a connection that closes saves it.
Saving the key inside the insert needs `:=` in an expression, which MySQL deprecates.

Only `nextval` selects the sequence of PostgreSQL's `lastval()`, so it cannot be restored. It is refused until the connection inserts again. `DISCARD SEQUENCES` would be exact, but would also break `currval`, which is correct.

**Test.** `EventKeyConformanceTest`, `OutboxTest#eventKeepsTheLastGeneratedKey`.

**Cost.** On MariaDB and MySQL, a local transaction with events has one more round trip, and a second one in prepared mode or if its connection runs another statement.

**Later.** On PostgreSQL, a write that used no sequence [ended the refusal too](lastval-after-insert-without-sequence.md).
