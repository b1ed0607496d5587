# Checks that no result has an uncommitted value

A model that wrote none of the fixes ran these at 8f370e5d, and the last two sections a few commits later, on 8 shared cores, over loopback. The load average was up to 90, so the times show only that the work ends.

## The seeded tests fail on release 0.4

Both files compile unchanged at 56d60d96, and fail there in the same way on SQLite, PostgreSQL, MariaDB and MySQL.

| Test | First failure with seed 1 | If it continues after a failure |
|---|---|---|
| `CommittedStateTest` | In round 0, a join returns the price 30, which is then undone to 10 | 17 of 75 results are wrong: 12 have an undone write, and 5 a state between the branches of a writer that commits |
| `SerialAdditionTest` | In round 7, `balance = balance - 1 * 2` does not increment the version | 7 of 150 rounds lack an increment. No update count and no balance is wrong |

`SerialAdditionTest` is new. `CommittedStateTest` has additions only in its writer, and `RandomCounterTest` is unchanged since 0.4.
Its first version required only a version of 1, which the writer's own additions supply, and so passed 40 rounds on 0.4. It now counts every committed addition.
On the fixed code, that first version passed 400 rounds on each database. Of those 1,600, the addition was aborted in 43 and the writer in 9, with 40001. The final version passed with seeds 1 and 2.

## Load

`shop/lib/run-shop` exited with 0 in one run: none of 956 page rows was between its branches, and none of 1,295 rows had an undone write. Beside its restarts, 12 of 1,045 checkout requests got the status 500.

`BusyTableLoadTest` ran once with `writerCount=200`, `delayMs=200` and `reportCount=5`, in a copy that prints its times and uses all four databases. Each writer has two branches, and 3% roll back. All 60 sums and exports were exact.

| Database | Time for three concurrent reports | Transfers | Failed transfers |
|---|---|---|---|
| SQLite | 1.0 to 3.3 s | 5,914 | 0 |
| PostgreSQL | 0.9 to 3.5 s | 5,052 | 0 |
| MariaDB | 1.4 to 6.1 s | 5,527 | 0 |
| MySQL | 0.9 to 4.3 s | 5,203 | 0 |

## Outdated declarations

[The promise check](promise-check-0.5.md) had instances with different declarations, but changed none under load. A script used three nodes, PostgreSQL, a standby, and two instances in one JVM. It ran all 12 changes between the sets of two reservable columns, with a credit, a debit and a statement that has both.
Each instance ran six queries on the standby while it lacked the undo, after it had resumed, and on the primary while all nodes were paused.
All 288 queries that could have seen an undecided or undone value failed with 40001, and the other 144 were right. MySQL, and an instance that is cut off during the change, were not tried.

## Open bugs that now have a test

`CounterKnownIssueTest` shows a routine that reads its names from a table, and a safe trigger that assigns its own row. The second [was known](../bugs/hot-rows/hidden-assignment-ignores-bound.md) only from reading the code.
It needs an addition: after `SET note = note`, the capture checks the bound, but a credit of 1 left -39.
`UnwrappedCopyTest#deferredConstraintOfAnImportAcceptsNoUndecidedParent` shows the deferred constraint of a `COPY`.

These wrong results still have no test. An outdated definition, a proxy's change of the server and a missed claim on a replica end by a timer, so a test could pass by chance. The credit during an upgrade needs an instance of 0.4.
