# The locks that an undo waits for

Status: current.

**Problem.** An undo reverted additions last statement first, and one local transaction held the rows of a whole batch. No global lock keeps branches from those rows, so the undo deadlocked with
the checkouts and always lost. Separately, every undo whose row an outside session held cost the batch one lock timeout.

## Decision

`UndoRowLocks` runs before an undo's plan.

1. The first undo of a local transaction that has shared rows locks them in the recorded order of its branches, which is the application's order.
2. If it times out on a row, that row goes first in its next attempt. Moving to the front converges to any total order, so the undo also wins if its own transaction used another order than the checkouts.
3. Once a local transaction holds a shared row, later undos take their rows with `SKIP LOCKED`. One that misses a row is postponed to the next local transaction of the batch, and the others continue.
   So a batch needs about one commit for each hot row.
4. After a batch's first lock timeout, exclusive rows are taken with `SKIP LOCKED`, and a miss is reported as blocked. Shared rows are still awaited, once each, because a hot row is never free.

## Options

These were compared on paper.

| Option | Verdict |
|---|---|
| A lock timeout above PostgreSQL's `deadlock_timeout` | Each cycle would stop the hot row for 1 s and fail a checkout |
| Wait for one row, and take the others without a wait | Under saturation, the other row is always held by a checkout that waits for the first |
| One local transaction for each row | It cannot deadlock, but an undo would no longer be atomic |
| One local transaction for each undo | A sync and a turn in the hot row's queue for each undo: about 30 per second behind 16 clients |
| Remember the order for all undos | One timeout on a fee row would put that row before every seller |

## Cost

Nothing in phase one, on SQLite, or for an undo without additions in a batch without them. An undo with an addition and any second row has one more round trip for each of up to eight shared rows.
A later undo of the same local transaction has one for each table in which it has new rows, and two if it misses one.

## What remains

Many undos that are blocked on *different* shared rows, on rows of a table without a key, or on their own records still cost a timeout each, for up to 3 s per batch.
