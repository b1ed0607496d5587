# pgJDBC's `CopyManager` bypasses undo mode

**Found by** a model that tested the real system. Release 0.4 has it too.

**Symptom.** Outside a global transaction, `COPY TO` exported an undone value. `COPY FROM` needed no scope, and inserted a key that an undecided delete had locked.

**Cause.** `unwrap` returns the driver's connection, whose statements the wrapper never sees. For the same reason, a second `COPY` after a `commit()` ran in autocommit mode.

| Option | Verdict |
|---|---|
| Refuse the unwrap | It breaks every bulk import, and `PGConnection` also serves notifications and large objects |
| Wait at the unwrap | It knows no table, and misses later writers |
| Return a proxy, as `GuardedCopy` does for migrations | No proxy can replace the class `PgConnection`, and a cast to it would fail. Prepared mode has no proxy to share: it returns the driver's object |
| Hold a migration's guard | Exact, but it stops the table's global writes for a whole import |
| Validate an import as an uncaptured write | Its stream cannot be replayed, so any undo in the table would fail it |
| Buffer an export, and validate it at its end | It needs a file as large as the export |
| **Replace the driver's query executor while the connection is borrowed** | Chosen. The others were judged on paper |

**Fix.** `CopyInterceptor` passes each `startCopy` to `LocalCopy`, which plans an equivalent `SELECT` or `INSERT`.

- An export has its snapshot once it has started. It is validated as a decided query before its first row. A stale one is read to its end, discarded, and repeated during a pause of its writers, up to five times.
- An import waits for the current writers of its table, and of those that its foreign keys and triggers reach. It does so again at its end, with its rows locked. An undo that those rows obstruct cannot complete, so either outcome of a writer suffices, and unrelated rollbacks do not fail it. What its triggers read is validated as usual.

**A regression of that fix.** A model that retested it found a deadlock that nothing detects. An import holds shared locks on its parent rows, and waited for a checkout that waited for one of them, until the lock wait timeout.
An import that reaches other tables now pauses their new writers for up to 1 s, which covers a short one. Its wait ends after 1 s if it blocks another session.

**Test.** `UnwrappedCopyTest`. In one run beside 8 writers with 10% rollbacks, 20 exports of at least 100,000 rows and 20 imports of 5,000 all succeeded, without an undone value.

**Cost.** A `COPY` waits for undecided writers, and can fail with 40001. An import needs a local scope. One that obstructs an undo blocks it for 1 s. A constraint error of an import is reported as 40001 if a writer of its tables was undone meanwhile.
The interceptor sets a private final field of pgJDBC. If that is not accessible, the unwrap is refused.

**Open.** An import that outlasts its pause fails with 40001 if an undecided writer waits for one of its parent rows. Waiting only for conflicting writers needs the lock keys of the imported rows.
SQL on a statement of the driver's own connection bypasses the wrapper on every database, as it does on the unwrapped pool. Those connections are classes, so only generated subclasses could intercept it.
By reading, an import's deferred constraint is checked after its last wait, and an export verifies views and exclusions just before its start instead of after it.
