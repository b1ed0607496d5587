# DDL ignored undecided writes

A model found it while testing the released programs. A new collation let two transactions lock one row, a new unique index or
foreign key parked an undo, and after `timestamp` became `timestamptz` an undo restored another time. postgresql/22 and K19, the
backfill of a migration tool, have the same cause.

## Cause

Lock keys and recorded values depend on the definition at the write. DDL waited for nobody, and the starter gave migrations the
bare pool.

## Fix

`MigrationGuard` locks the tables and runs the statement once no record in `quorate_undo` names them. It needs no coordinator, so
the starter puts it around the bare connections of a migration. Lending wrapped connections was rejected: they refuse procedures
that commit, and all writes in strict mode. A bean that merely precedes the migration gets the wrapper, if Quorate's tables exist
(clients2/09).

A record has the types of its columns, as a new kind of change, and another type is a conflict. The first attempt still restored a
wrong time on MySQL, because phase two planned with a cached definition; it now verifies each table that it restores.

Cost: such DDL blocks its table, also MySQL's online DDL, and can fail with 40001. A record of an update or a delete repeats its
column names. Statements that cannot hold a lock leave a short window, after which the undo is a conflict.

## Test

`MigrationTest`, `BypassingDdlPropertyTest`.
