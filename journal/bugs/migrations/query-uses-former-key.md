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

## Other DDL

The same DDL through Flyway, Liquibase, the wrapper or another program stayed open at first.

| Option | Verdict |
|---|---|
| The DDL or the first writer raises the version of the declarations | A change waits until the resource has no open transaction (D1), so it leaves a gap, and a writer would wait for itself |
| Readers lease a counter in the database | One more query for each reader and second, and it misses DDL of other programs |
| A new instance delays its first write of a table for one lease | Every start becomes slower |
| **The mark with the key's hash, sent only for 2 minutes after an instance has first loaded that key** | Chosen. The others were judged on paper |

**Fix.** `IdentityMarks` hashes a table's name and key. A writer marks that hash under the table's name, and on PostgreSQL also under its object id, which a rename preserves.
A read names the patterns for all other hashes, so they match nothing unless its definition is outdated. An instance loads a definition after its DDL, so 2 minutes later no cache has the former one, and the marks end.
The patterns are added to a request that is sent anyway, so a read of rows that its transaction holds still sends nothing. `EarlyMarks` ignores them.

**Test.** `CachedIdentityTest`, and `MigrationRaceTest#queryWithACachedKeyReturnsNoUndoneValueAfterDdlOfAnInstance`, which failed before. `MemoryLocksTest` now ignores the temporary mark.

**Cost.** One more read key for each table of a validated read, and for those 2 minutes one more mark for each written table. On PostgreSQL it is two of each. That was not measured.
A read with an outdated definition waits for all writers of its table. A read by key now also waits for a branch that declares no marks, as those of release 0.1 did.

**Open.** The writer does not know a former name. So a table that becomes a partition, and except on PostgreSQL a view that takes a table's name, still need `quorate migrate`. Marking a table's column list instead would make tables with equal columns wait for each other.
Instances of 0.4 have neither the marks nor the patterns. A check in the database omits the patterns, because they would match every undo record without marks. So do the checks beside a suspended transaction or a ticket, and the background confirmation of a provisional query.
