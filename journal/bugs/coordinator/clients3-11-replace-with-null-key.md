# SQLite's REPLACE with a NULL key survives its rollback

**Found** by a model, testing the real system (clients3/11). The row stayed.

**Cause.** The lookup of the returned rows by key does not find one with NULL, and took it for replaced by a later row.

**Fix.** A global transaction refuses it, like every other write of a NULL key. A local one runs it uncaptured.

**Test.** `SqliteUndoTest.replaceOfSeveralRowsWithNullKeyIsRefused`
