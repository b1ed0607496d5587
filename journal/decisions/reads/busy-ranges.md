# Reports of a busy table

Status: current.

## Problem

A query without an indexed equality depends on every writer of its table. A run beside N writers passes with probability 0.97^N at 3% rollbacks, which is one in 440 for 200. Beside writers with [two branches](multi-branch-writers.md) it never passes, because each snapshot has some of their intermediate rows.

Release 0.4 validated only the returned rows, and left aggregates and absence provisional. That gave wrong answers, and an export beside undone updates still failed.

## Options

| Option | Verdict |
|---|---|
| Replace the row of an undone update with its value from a later run | Tried for 0.4. A local transaction between the runs was half visible |
| Repeat the query, and omit the rows that no longer exist | Release 0.4. It took a deleted row for an undone insert, missed the keys of joins, and did nothing for aggregates. Commit 56d60d96 has the code |
| Compute the result from before images | Not built; see below |
| Pause writers with a lock that each of them reserves, as 0.4 did for credits | A logged key in every branch, and each instance has its own budget |
| Pause every new transaction of the database, as for a change of declarations | Stalls the writers of unrelated tables |
| **The leader defers the new writers of the query's keys** | Chosen, as rule V12 |

Before images would cost the writers nothing, but the comparison is by reasoning only:

- The undo records must be read in the query's own snapshot, and every writer in them must be classified.
- Only the database can evaluate the query on restored rows. That needs a common table expression that shadows each table, with its types and collations. It cannot reach into a view, a policy or a routine, so a pause would be needed anyway.
- A commit reply precedes the release, so restoring every held row would break read-your-writes.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| A writer that asks while it holds a connection | Decline it. It rolls back, waits without the connection, and is replayed | Deferring it fills the pool, which the current writers need for their second branch. That remains for a writer that cannot be replayed, and for older clients |
| The end of the wait for current writers | When one is eight times as old as their median, within 0.5 to 4 s | A fixed limit either fails for slow checkouts, or lets one abandoned writer stall a fast table. A limit that doubles after each timeout uses up the query's 10 s |
| A query that is slower than the pause | Take a snapshot and validate it during the pause, and run afterwards | Holding the pause for the whole query |
| A page and its count under REPEATABLE READ | Remember the keys and tables that are valid in the snapshot | A second check counts the writers since the pause, and so always fails |

InnoDB takes no snapshot for a query such as `LIMIT 0`. So a scan in a REPEATABLE READ transaction there first reads `quorate_undo`, which costs one round trip. The keys of another query are remembered only if it has returned a row of a table.

## Result

`BusyTableLoadTest` ran 200 writers with two branches, 200 ms apart on average, and 3% rollbacks. Three reports ran together, five times on each database: a local sum, an export, and a sum in a global transaction.
The setup was one instance with a pool of six and the tests' cluster over loopback, on 8 cores of a machine with a load average of 110. These are single runs, so they show only that the reports end.

| Database | Time until all three had their exact result | Transfers | Failed transfers |
|---|---|---|---|
| PostgreSQL | 0.6 to 1.1 s | 8,043 | 0 |
| MariaDB | 0.6 to 0.9 s | 7,959 | 0 |

In the testers' shop, with restarts of services, databases and the coordinator, none of 1,702 rows was between its branches. Its list of recent orders took 0.43 s at the median on that machine, and a page by key took 0.013 s.

## Cost

Nothing changes for a writer while no pause is requested. Under continual reports, the new writers of those tables are paused for up to a fifth of the time, each for about one transaction's duration, and an insert is replayed once.
A range now waits for every writer of its table, so one abandoned transaction fails it after 10 s, even for other rows.

A mark for "updates or deletes an existing row" would let a list of rows ignore inserts that it does not return. It was not built.
