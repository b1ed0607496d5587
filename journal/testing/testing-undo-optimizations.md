# Testing the optimizations of the undo wrapper

A tester who wrote none of them tried the [overlapped lock request](../decisions/jdbc/overlapped-lock-request.md), the [combined undos](../decisions/undo/combined-undos.md)
and the [statements prepared on MySQL](../decisions/jdbc/server-prepared-writes.md), on real databases with an embedded cluster. No trial lost data or returned a wrong result.

## Finds

| Find | State |
|---|---|
| A key hint is an integer, and went unchecked to the codec of the table's primary key. After that key became binary or floating-point, the update threw `ClassCastException` at each execution. By the code, a hash collision with another table does the same, for up to one in four million unique values | Fixed: `HintedUpdateTest#hintIsIgnoredIfThePrimaryKeyHasAnotherType` |
| A combined undo had no span `quorate undo` | Fixed: a sampled transaction keeps its own plan, so sampling every trace leaves only the shared claim. `CombinedUndoTest#undoOfASampledBranchHasItsSpan` |
| In strict mode, MySQL rejects a write to a row with a zero date in its primary key (error 1292), which the bare driver accepts if the predicate names another column | Open. It changes nothing, and a statement outside the optimized path fails too |

## Trials without a find

| Trial | Extent |
|---|---|
| Debits by a unique text in both letter cases, beside writers that delete the row, zero it or move the value to a new key, with rollbacks. Each count must be 1, and the final stock must match the commits | Six threads for 12 s on MySQL at two isolation levels and on MariaDB: 1,827 commits and 2,039 rollbacks |
| An undo that restores the row between the hinted update and its grant | `HintedUpdateTest#updateRunsAgainIfAnUndoRestoresItsRowBeforeTheGrant` |
| Counts, errors and rows against the bare driver, and the undo | 27 column types, 23 of them as the primary key, on MySQL and MariaDB; the text and time types also with a Latin-1 connection |
| Boundary operands of prepared statements against the bare driver | 11 column types on MySQL |
| DDL after the preparation or the hint | 16 changes on MySQL, including a table swap, and 9 on MariaDB. `USE` reaches the other database, and a temporary table of the same name is refused |
| Combined against separate undos: swapped unique values, cascades, `SET NULL`, replaced parents, changed keys, versions, `ON UPDATE` times, and outside writes that cause conflicts. Each batch was delivered three times, for two seeds also to a second instance at once | 5 seeds of 16 transactions on each of the four products, with equal rows and conflicts |
| One batch with records of two time zones, a generated column and a trigger's modification time | MySQL and MariaDB |
| `foreign_keys`, a temporary trigger and a temporary table, changed beneath the wrapper | 8 changes on SQLite |

Not tried: faults of nodes or databases during these paths, pools other than HikariCP, and a cluster at format version 3. The shortcuts of `OrphanSearch` and `UpdateTimes` were only read.

## The reproduction scripts

At 4ff71f83 and load averages of 100 to 175, 183 of the 198 [scripts](regression-scripts-0.4.md) ran; operator/09 to operator/23 did not. 168 held at the first attempt.
Thirteen failed by timeouts and held on a later run, and protocol/10 held once its `deleteRecords` returned `void`.
The last one, mysql/18, fails its case `new-unique-index`; that script already failed on release 0.3.

The 15 scripts that had not run, operator/09 to operator/23, ran at c19e317d on an idle machine. All held except the outdated 16 and 19, as before. So 195 of 198 hold, over two commits. At c19e317d, the 20,000 simulator seeds from 16000001 passed too.
