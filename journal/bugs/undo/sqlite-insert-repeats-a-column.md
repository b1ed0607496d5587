# A SQLite insert that repeats a column parked its undo

**Found by** a model, reviewing its own change 05881bff. No release had the bug.

**Symptom.** The rollback of `INSERT INTO note (id, size, size) VALUES (1, 2, 3)` was parked as a conflict.

**Cause.** The wrapper had begun to [compute the row](../../decisions/undo/sqlite-statements.md) from the statement, and took the last value. SQLite stores the first one, except for the row id. The servers reject such a statement.

**Fix.** That insert reads its row with `RETURNING`, as before. It costs other statements nothing.

**Test.** `SqliteTest#insertMayNameAColumnTwice` failed without the fix.
