# Tables that only some instances refuse

Status: current.

**Problem.** An instance assumed that no global transaction writes a table that it refuses. But safe triggers, safe functions and an unusable version
column are options of one instance, so during a rolling deployment another instance may write that table. A review found this, and `RefusedTableTest` showed on all
four databases that the refusing instance:

- overwrote an undecided row with an upsert, or with an update marked `quorate:unvalidated`;
- took the key of an undecided delete;
- stored an undecided value that an earlier autocommit query had returned;
- took no global lock for a locking read.

The first guess was wider. Plain updates, local locking reads and queries in a transaction that writes already waited, because read keys omit only excluded tables.
An undo by the refusing instance already advanced the version, which the undo record names.

**Decision.** `TablePolicy.mayHaveGlobalWriters` is false only for the reasons that all instances share: the schema, a logged exclusion, or another resource. Queries and locking reads
use it instead of the refusal. A local write to a refused table still runs as written, and depends on all writers of that table, like any uncaptured write. Global writes
are still decided by the instance's own options alone. The other options were compared by reasoning, not built.

| Rejected option | Reason |
|---|---|
| Log the safe declarations | A disconnected instance would need a lease, as for exclusions. It would not apply before format version 4, and a removal would have to wait for every instance that still has the declaration |
| Capture the local writes, to wait only for their rows | It rewrites statements on tables with arbitrary triggers, which run unmodified today |

**Cost.** A local insert into such a table now needs the coordinator, unless the table is excluded. While other instances write the table continuously, local writes
can time out. Its locking reads have the restrictions of any other table. Statements on tables that are not refused are unchanged.

**Not changed.** An instance without `declareTriggersSafe` still compares the columns that a trigger assigns during an undo, so it can park the undo of another instance.
SQLite's implicit row ids of a refused table can still be read.

## During the upgrade

**Problem.** The known issues said that release 0.3 might write a table that 0.4 refuses under any declaration. Comparing the two releases' reasons showed that
the schema has no such case: each reason of 0.4 that no declaration removes is one of 0.3 too. What 0.4 newly refuses, such as a mutable check, it refuses per
statement, and those tables keep their locks. The search found two other cases in which an instance assumed that a table has no global writers:

| Case | Wrong result | Test |
|---|---|---|
| Before format version 4, an instance trusted its own exclusions. The upgrade steps even recommend new ones | A local insert took the key of an undecided delete, and a local update overwrote an undecided value, on all four databases | `DeclarationSwitchTest` |
| Row-level security depends on the account, and counted as a reason that all instances share | A global locking read took no global lock. Local writes and queries by key already waited | `RowSecurityTest` |

**Decision.** No instance relies on an exclusion before it is logged. The first set is logged after the switch, in a pause in which no transaction holds a lock, so
the branches of 0.3 have ended by then. Instances that start after the switch already worked that way. Row-level security leaves `mayHaveGlobalWriters` true.

Treating every refused table as written until the switch was rejected: it would make temporary and MyISAM tables need the coordinator, and protect nothing.

**Cost.** Until the switch, local statements on excluded tables need the coordinator. They still need no scope in strict mode, and may name SQLite's row id.
