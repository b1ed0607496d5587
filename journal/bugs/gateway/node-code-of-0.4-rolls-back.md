# Three forms that commit on 0.4 always rolled back in the SDK

**Found by** a model that tested the real system. They are regressions, which no release has.

| Form | Cause | Fix | Cost |
|---|---|---|---|
| A query of the pool while a client has `pg_advisory_lock` | That client kept the whole session | It excludes only other users of advisory locks | A local transaction that writes and then waits for that client's lock blocks it, and the branch fails after 2 s |
| A local rollback after `jsonb_array_length` | Each unlisted function counted as a write | The SDK asks the server whether the savepoint has a transaction id, as Java does | One round trip in such a rollback. After a failed query the server cannot answer, so that still counts as a write |
| `set_config(key, value, true)` with a computed name | The SDK needs the name to restore the setting | It wraps the name in an expression that logs the previous value | One round trip, and the query loses its statement name |

A snapshot of `pg_settings` cannot replace the log, because that view omits custom settings such as `app.tenant`.

**Test.** `conformance.test.ts`: the scenarios with `jsonb_array_length`, "settings with computed names" and "an advisory lock of the session".
