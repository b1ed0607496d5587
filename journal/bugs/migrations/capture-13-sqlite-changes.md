# SQLite's `changes()` counted the undo record

**Found by.** A model that tested release 0.4. It returned 1 after an autocommit update of 3 rows.

**Cause.** The local commit inserts the record on the same connection.

**Fix.** A global transaction refuses the call unless its local transaction has written.

**Test.** `UncommonSqlTest#sqliteChangeCountIsExactOrRefused`.
