# A replay compared the objects that the application had received

**Found by** a model, testing the real system (clients7/08).

**Symptom.** An application cleared a bit in a received `byte[]`, and committed although that bit was undone. An unchanged SQL array or LOB failed a replay with 40001.

**Cause.** `RecordedResultSet` kept the returned object itself. Arrays and LOBs have no value equality.

**Fix.** `ResultCopies` records a copy of each mutable value, the literal of an SQL array, and the content of MariaDB's and MySQL's LOBs. Buffered rows return a copy of a `byte[]`.

**Cost.** One copy of each such value.

**Limit.** Streams, `SQLXML` and PostgreSQL's large objects still fail a comparison. Reading a stream consumes it. An equal oid does not show equal content,
and the application's handle is bound to the rolled-back transaction.

**Test.** `ReplayedValueTest`, which has the limit as an expected failure.
