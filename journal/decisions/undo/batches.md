# Batches and local writes

Status: current.

## Problem

Only the checkout had been timed against the bare driver. `scripts/bench-jdbc` showed that the worst gap elsewhere was a large batch on
PostgreSQL: the driver pipelines it, while the wrapper captured each entry in a round trip of its own.

## Options

| Option | Verdict |
|---|---|
| Rewrite the batch as one multi-row statement | Not built. It loses each entry's count, and differs when a row recurs or a constraint depends on the order |
| Pipeline each entry's capture script | Not built. Two statements per row, and only pgJDBC could pipeline results |
| **The driver's own batch, between queries of 256 rows** | Chosen. The driver keeps its protocol and its counts. The second query is omitted when the parameters determine the new rows |

This needs every entry to name one row by a unique key. A run of entries ends where a row recurs, because the image between the two writes would
be missing. An update of a missing row runs alone: nothing locks that row, so it could appear without a before image. An upsert keeps its
guard, with NULL as the key of a missing row, so that all entries have one text.

Ratios to the bare driver for 10,000 entries on PostgreSQL, as medians of three runs on a shared machine ([method](../../../docs/reference/performance.md#plain-jdbc)):

| | Before | After |
|---|---|---|
| Inserts | 12.1 | 1.8 |
| Updates | 11.0 | 1.6 |
| Upserts | 21.7 | 2.3 |
| Deletes and inserts | 18.0 | 1.6 |

A profile of the remaining Java time, about 35 ms per 10,000 rows, was flat.

`BatchTest` compares random batches with the bare driver, and then undoes them. It showed that the drivers differ in which entries of a failed
batch they keep in autocommit mode. `FailedBatch` reproduces that for local writes.

## Small writes

These wait for the coordinator, so only fewer requests help. A plain insert has the same result in a replay unless it fails, so it leaves its
lock to the commit. A local transaction of ten inserts went from 7.3 times the bare driver to 2.4 on PostgreSQL, and from 5.0 to 2.9 on MySQL.

The same for local updates measured 3.7, against 4.7 to 8.1, and was removed. An idle local transaction would hold the row that an undo needs, and a
guarded debit would fail with 40001 where it now waits. New-Order remains at 5 to 7 times, because each locking read and update of a new row waits for its lock.
