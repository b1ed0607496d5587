# Undo and constraints

Status: current.

**Problem.** Undo reverted statements in reverse order, which assumes that every constraint held before each statement. It does not with deferred constraints,
disabled checks or orphan rows, and a single transaction could park itself. Working through the cases showed a worse one: point a row at a parent, then insert the parent.
The undo deletes the parent first, `ON DELETE CASCADE` is never deferred, and the restoring update matches nothing.

**Decision.** `References` derives from the record which foreign-key values were created and removed. If a child precedes its parent, or the plain order fails, the undo
defers constraints and deletes parents last. If that is impossible, it disables foreign keys and afterwards checks every value that it touched. A restoring update
that finds no row is an error. This replaced the separate ways of writing reference cycles on MySQL and SQLite.

## Orphans

At undo time, a missing parent looks the same whether the row was an orphan all along or an outside writer deleted the parent. Only the second is a conflict.

| Option | Result |
|---|---|
| Always restore without checks | Free, but silently creates orphans after an outside write |
| A locking query at each statement | A shared lock on the parent deadlocks "delete a line, update the order"; gap locks deadlock inserts |
| A plain query at each statement | Under REPEATABLE READ it fixes the snapshot earlier than the application expects |
| One plain query before the local commit | Chosen. No statement follows it, and it covers the whole branch |

These were compared by reasoning, not measured. The first version skipped four cases, which could still park an undo:

| Case | Now |
|---|---|
| A removed reference under a key that PostgreSQL lists as valid, which `session_replication_role` lets a loader violate | Always looked up, as on the other databases: one round trip and one probe of the parent's unique index |
| A branch that fires triggers, whose own children look like adopted ones | If there are unrecorded children, another connection counts the committed ones. Refusing would have broken a pair of insert and delete triggers. SQLite without a retained connection for phase two has no other connection, and still parks |
| A new parent with a generated key, or under a validated one. `TRUNCATE` on MySQL and SQLite's reuse of row ids reissue keys | Every checkout inserts one, and without an index on the child a lookup is a table scan. So a bounded sample of the highest references, every 10 s, decides whether a key is looked up. It is complete for ascending keys with an index and for small tables, unless the orphan is newer than the sample |
| A related table that the account cannot read | Still a conflict. A refusal would stop correct programs on consistent data, and an unchecked undo could silently orphan another service's rows. One such table no longer disables the other lookups of its query |

A row that violates an unvalidated `CHECK` cannot be written back at all. The check is a hidden column of the row image, so the refusal needs no query.
