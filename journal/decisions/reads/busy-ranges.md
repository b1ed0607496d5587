# Ranges that keep meeting undone updates

Status: current.

## Problem

To keep exports live, `RangeRepair` replaced each row of an undone update with its value from a later run. A local transaction that changed such a row and another one between the runs was then
half visible. `BusyTableReadTest#exportNeverShowsHalfOfALocalTransaction` moves one unit between two rows after each undo, and the exported total differed from 60. The bare database never returns that.

## Options

| Option | Verdict |
|---|---|
| Keep the later row, and document it | A weaker promise than one SQL statement gives |
| Accept the later row if an earlier run had the same value | Two transfers that cancel out defeat it, and a hot row never passes |
| Ask the coordinator whether the row was written after the undo | It keeps no history of local writers' checks, and a hot row never passes |
| Hold back the table's new writers | Live, but a report then stalls checkouts |
| Prove that the later row equals the undo record's before image | Exact. It needs every column of every joined row from both runs, and a copy of the undo record before phase two deletes it. Not built; this is the next thing to try |
| **Repeat the whole query; omit only rows that no longer exist** | Chosen |

A second look at the exact option found three further needs, so it is still not built:

- The undo record and the row's other columns must be read in the query's own snapshot. A later record may belong to a later writer, whose before image contains a local transaction that the run has not seen.
- A stale key does not say which transaction was undone, so the outcome of the record's transaction must be queried.
- The restored row can move in the `ORDER BY`, or leave the predicate. Only the database can evaluate that, as on a common table expression that shadows the table, with every type and collation of its columns.

An omitted row stays within the documented promise, because absence from a range is provisional.

## Cost

A run passes with probability 0.97^N at 3% rollbacks, where N counts the undecided transactions that updated a returned row: 13% for 67 and 0.2% for 200. Lists of the latest inserts are unaffected.

## Changed test

The first half of `exportKeepsTheRowsOfUndoneUpdatesInOrder` made every run meet an undone update, forever. It is now the expected failure `exportEndsAlthoughEveryRunContainsAnUndoneUpdate`, with a README row.

An independent review accepts this. The replaced half asserted the behaviour that mixed two runs, and 0.3 had no decided reads. The expected failure is deterministic, because each wait starts the next writer.
By reading the code, one case remains: if a local transaction deletes the row of an undone update before the lookup, the row is omitted, while that transaction's other rows show their earlier values.
Absence is provisional, so this is within the promise, but a total needs `quorate:snapshot`.
