# SQL may not name SQLite's implicit row id

Status: current.

**Problem.** A transaction deletes the row with the highest implicit id, another insert takes that id and commits, and the undo must assign a new one.

| Option | Verdict |
|---|---|
| A table lock for such a delete, shared by all inserts | One more lock for each insert, and a delete stops all inserts until its decision |
| Assign ids in the wrapper | Needs a stored high-water mark per table, and one more write for each delete |
| Refuse SQL that names the id | Chosen. `VACUUM` may change these ids too, so a correct program already cannot keep them |

The refusal also covers local statements, because a local query is what observes the changed id. `rowid IN (SELECT rowid FROM the_same_table ...)` is exempt: it is the usual way to limit a write on SQLite,
and its ids do not outlast the statement. The check runs when a statement is planned, so a cached statement pays nothing.

**Not covered.** `getGeneratedKeys`, `last_insert_rowid()` and triggers that are declared safe still see the id. Drivers and ORMs ask for generated keys whether they use them or not.
The undo still restores an id that is free.

**Test.** `ImplicitRowIdTest`.
