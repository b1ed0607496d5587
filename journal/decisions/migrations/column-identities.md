# An undo record identifies its columns

Status: current.

**Problem.** After an unguarded rename, a new column with the former name received the restored value ([capture-08](../../bugs/migrations/capture-08-undo-after-rename.md)).

| Option | Verdict |
|---|---|
| A hash of the whole definition | Rejected: every added column would park the pending undos |
| PostgreSQL's `attnum` alone | Rejected: the restore of a dump renumbers the columns after a dropped one |
| **The number and the position of each recorded column, and a hash of its enum labels in their sort order** | Chosen. New columns and labels at the end leave them unchanged |
| The age of the enum's catalog rows, compared at the undo | Rejected: a conflict report rewrites the record, and with it the age to compare with |

MariaDB, MySQL and SQLite have only the position. There, adding `legacy_price` before `price` gives the same catalog as renaming `price` and adding it again. So both are conflicts, and a column with `AFTER` or `FIRST`
waits in the wrapper. A replacement at the same position cannot be noticed without a record of the DDL.

The position alone made a conflict of every column that an unguarded `AFTER` had shifted ([upgrade-02](../../bugs/migrations/upgrade-02-added-column-parks-undo.md)). So these products also record hashes of the names of both neighbors.
A shifted column is accepted if it still lies between them, and no column between the predecessor and it has the recorded type. Comparing only the type at the former position was rejected on paper: an old column of that type
often moves there, and a column that is dropped and added again leaves none.
A neighbor may be missing from the table if the position has decreased ([dropped-neighbor-parks-undo](../../bugs/migrations/dropped-neighbor-parks-undo.md)).

A writer must have the current labels, or its record would be a false conflict. So the check of a table with an enum column also reads `pg_enum`, inside the existing statement.

The identities are the type of a last column `~ids` in the `ColumnTypes` change, which earlier releases ignore. A reservation records only that of its reservable column. SQLite has a [shorter form](../undo/sqlite-statements.md).
