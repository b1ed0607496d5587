# After a migration, a query used the former primary key

**Found by** a model that tested the real system. Release 0.4 has it too.

**Symptom.** For up to 10 s after a change of a primary key, or a rename behind a view, another instance's query returned an undecided write, and a transaction committed it.

**Cause.** A query computes its read keys from a cached definition, and only a write verifies one. So the writer locked another key than the query checked.

| Option | Verdict |
|---|---|
| A read by key also matches the writers with another list of indexes | It would wait for every bulk writer, and misses views and partitions |
| A new mark with the key's hash | One more mark and read key in every checkout, and it misses views and partitions too |
| A writer that finds a changed key raises the version of the declarations, which renews all caches | An instance that never had the former definition cannot tell |
| Each guarded statement keeps its lock for 10 s | PostgreSQL frees that lock with the DDL's commit, and a new database would wait for each such statement of its history |
| **`quorate migrate` keeps its fence until the caches have expired** | Chosen. The others were judged on paper |

**Fix.** The command compares `TableIdentities` before and after its program, and waits 11 s if a name has changed its meaning.

**Test.** `MigrationRaceTest#queryWithACachedKeyReturnsNoUndoneValue`.

**Cost.** Global writes of all tables wait 11 s longer after such a migration, so most of them reach their lock wait timeout.

**Open.** The same DDL through Flyway or the wrapper (`#queryWithACachedKeyReturnsNoUndoneValueAfterDdlOfAnInstance`). A counter in the database that such DDL raises and readers lease, as for excluded tables, might shorten the wait to a second and cover them.
