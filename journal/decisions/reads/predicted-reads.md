# A page of several queries on a busy table

Status: current.

## Problem

Under REPEATABLE READ, a page reads a product and then the latest orders. Beside 16 checkout threads, nearly every snapshot has an order between its two branches. The second query must reject it, and the replay on a new snapshot finds another quantity of the product, so the page fails with 40001. Release 0.4 returned the intermediate order instead.

## Options

| Option | Verdict |
|---|---|
| Answer the second query from a new snapshot | The page would have results of two states, which REPEATABLE READ forbids |
| Restore before images in the reader's snapshot | An update there meets the latest version of the row. See also [busy-ranges](busy-ranges.md) |
| Validate every table at the first query | Each transaction at MySQL's default level would wait for every writer of its database |
| Remember the failed query for a few seconds, under the first one | A page fails again after each expiry, and a checkout with the same first query waits for pauses |
| **Remember it for as long as transactions from the same call site run it** | Chosen |
| **Scan the undo records in the snapshot before a later query gives it up** | Chosen too |

**Prediction.** When a later query gives up its snapshot, whether or not the replay succeeds, `ReadPredictions` stores its keys under the first query's text. The next such transaction takes its snapshot and validates those keys before its first query, when a new snapshot needs no replay. It waits for the writers once, and then asks for up to four pauses, within half of the lock wait timeout. After that it continues without the prediction.

A mapper's `findById` begins many kinds of transaction, so the hits are counted for each hash of the thread's stack. The stack is walked only for a query that has a prediction. The stack of the transaction that failed is therefore unknown, and every call site uses a new prediction until its first miss. After a hit it takes 16 consecutive misses.

**Scan.** The coordinator counts each undo after the snapshot, also that of a later writer, and has no bound of the snapshot after an aggregate on InnoDB. The snapshot itself has the record of each undecided write in it, so without a matching record it is valid. This replaces the planned round trip after every empty first query. The scan also matches the keys of the earlier queries, because the snapshot can have a writer's first branch and lack its second. The same scan during a coordinator outage had omitted them.

## Result

Closed loop on MariaDB over loopback, 6 s, single runs at a load average of about 30:

| Checkout threads | Page threads | Failed pages before | After |
|---|---|---|---|
| 16 | 2 | 77 of 105 | 0 of 54 |
| 1 | 2 | 10 of 379 | 0 of 157 |
| 16 | 8 | not run | 0 of 151 |

In the first row the checkouts fell from 1,952 to 1,428. Beside pages of the second query alone, which already paused their writers, they were 1,436, and 1,601 in a run without pages.

Those zeros were lucky: a first page can fail. Three later runs of the first row's pages, at load averages of 60 to 90, had 1 of 17, 2 of 35 and 2 of 26 failures. That is at most one for each page thread. The previous code failed 34 of 38 beside the last of them.

A transaction without a prediction sends nothing further. One with a prediction has one more database round trip, and one check for its first and its predicted queries together. On a busy table it waits for a pause, like a report.

Transactions that share both the first query and the call stack, as in an interpreter of scripts, cannot be told apart. The load's driver is one: beside the pages, two threads that read a product and insert an order ran 53 transactions instead of 241.

## Open

The first page of an instance that meets such a writer fails if its first result has changed. Nothing tells the wrapper which query follows, so the snapshot is fixed before the table is known.
