# The DDL guard was skipped for replicas and after a comment

**Found by.** A model that tested release 0.4. A unique index was built over a hidden duplicate under `session_replication_role = replica`, and when a comment with a parenthesis preceded `ON`.

**Cause.** The event triggers lacked `ENABLE ALWAYS`, and a failed match of the statement's text permitted it.

**Fix.** The triggers of both guards always fire. Comments are removed before the match, and a failed match checks all tables. `DETACH PARTITION` [still passes](ddl-guard-misses-indirect-call.md) the guard.

**Test.** `PostgresqlGuardTest`.
