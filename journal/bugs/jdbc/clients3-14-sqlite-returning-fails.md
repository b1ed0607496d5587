# SQLite's uncaptured RETURNING fails to commit

**Found** by a model, testing the real system (clients3/14). Later borrowers got a closed connection.

**Cause.** SQLite cannot commit while the result of a write is open, and the wrapper commits before the application reads it.

**Fix.** That result is buffered, as a captured one is, and a replay compares it.

**Test.** `SqliteTest.uncapturedWriteWithReturningCommits`
