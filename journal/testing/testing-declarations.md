# Testing the logged declarations and failed debits

## Wrong results

| Find | Fix | Rejected |
|---|---|---|
| A REPEATABLE READ snapshot contained an undecided write. After its undo, the table became excluded, or its column stopped being reservable, and the transaction read the undone value | A statement whose snapshot precedes such a change replays its transaction | A replay after every change, which would also follow a mapper's late version |
| A lagging replica returned the same values | Its queries ignore exclusions, and match the debits of tables without a reservable column | Comparing its checkpoint with the version, because an idle resource need not store a new checkpoint |
| An instance that had missed the end of an exclusion reported constraint errors without reading the fence | Such an error verifies the lease too | |
| Modification times were logged, but no other instance applied them | They are adopted | |

A process may pause anywhere in the lease: before the verification the lease expires, and afterwards its row locks order the write before any global one.
A suspended machine whose monotonic clock stops is outside the documented assumptions.

## A sale that sells out

Two instances with ten connections each got 60 checkouts/s, open loop, for 15 s: 80% at five rows in turn with 30 units each, and 20% at other rows. 30% of the
successful buyers, and all failed ones, rolled back. Everything ran on 11 shared cores, on loopback and with fsync, at a load average of 80 to 180, so only large differences mean anything.

Release 0.3 reported a row as sold out that ended with stock in 3 of 8 runs; this release never did. But the rollbacks of failed buyers made the others' marks stale: on MySQL, 221 of 245 failed
debits ran three times. Now InnoDB's lock on an unmatched row counts as the row lock, PostgreSQL locks in the second attempt, and debits that overlap a verified
failure share it. The three changes were not measured separately. Checkouts of other rows that were refused, of 180, on MySQL in alternating runs:

| Release 0.3 | Before | After |
|---|---|---|
| 0, 0, 0 | 58, 48, 0 | 41, 0, 0 |

**Closed [later](../decisions/hot-rows/failed-debits.md).** The debit that makes the check holds the row's lock for a coordinator request and a query, and the others wait for it with their connections. A slow coordinator
can therefore still fill the pool. They should queue before they borrow a connection.

## Rolling deployments

Ten instances in turn changed reservable columns, bounds, versions and exclusions under global and local writes. Each was killed, one was paused, and in two of the three runs a coordinator was
killed. All 3,069 ledger rows matched the tables, on PostgreSQL and MySQL. An old instance that starts last caused refusals only.

**Still open.** In the overloaded MySQL run, the lock queues never drained within a pause, and changes stayed pending for over three minutes. At a third of the rate they finished.
