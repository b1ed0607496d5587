# Locks before the connection, and replay instead of waiting

**Problem.** A branch that waits for a global lock while it holds a database row lock blocks the
undo that it is waiting for (fault case 41), and one that holds a pooled connection lets a hot row
drain the pool (44). But JDBC reveals a transaction one statement at a time, and a generated key
exists only after the write.

**Decision.** Lock keys are computed twice. A *prediction*, from parameters or a preliminary read,
is queued for without a connection. The *real* keys come from the row images, and whatever the
prediction missed is requested without queueing. On a conflict the transaction rolls back, waits
and replays. Safety rests on the images alone, so a codec that is unsure of a conversion may decline
to predict. That is why SQLite's affinities and MySQL's collations need no exact model in Java.

## Options that were reasoned about and not built

| Option | Why not |
|---|---|
| Wait inside the transaction, with a short timeout | Still blocks the holder's undo for that long, in a cycle that no detector sees |
| Fail with 40001 on every conflict | An ORM's flush has several statements, so every waiter for a hot row would fail |
| Buffer writes until commit | Update counts, constraint errors and generated keys are due at the statement |
| Local writers poll after a conflict | They starve behind a queue. They now queue as the only branch of an empty global transaction |

## Replay

The log holds JDBC calls and their results, including each getter on a result set. Replaying them
on a new result set both compares the values and leaves it at the same position, so a loop that
updates while it iterates continues. Buffering reads would have meant reimplementing each driver's
conversions; only RETURNING and generated keys are buffered.

Comparing *every* read would fail nearly each `SELECT quantity; UPDATE ... quantity - 1` on a hot
row, which READ COMMITTED permits. So closed results from before the first write are not compared
at that level.

A known cost: on PostgreSQL and MySQL a replayed insert draws a new generated key, so "insert the
order, then update a contended row" fails with 40001 unless the rows are declared first.

## Wrong guesses

- The first version returned the connection before every acquire. Rereading it showed that `INSERT
  ...; INSERT ... VALUES (LAST_INSERT_ID())` in autocommit mode could then read another session's
  key: a wrong answer without any contention. A used session now asks without queueing first, is
  kept by statements that name such functions or take advisory locks, and reports a key that a wait
  has lost.
- Foreign keys first looked as if a child needed its parent's write lock, which would serialize all
  orders of one customer. A reservation on the referenced *value* is a shared lock that the
  protocol already had.
- One connection failure made every concurrent branch fail during the probe. They now wait up to
  100 ms for the first probe.

## Cost

One thread, a stub in place of the coordinator, SQLite in WAL mode with `synchronous=NORMAL`,
100,000 rows, 30,000 branches per round, variants alternating, the last four of five rounds, on a
shared 32-core virtual machine at a load average of 60. Phase two is wall time per transaction in
batches of 20, with two thread hand-offs per batch.

| Variant | CPU per branch, µs | Phase two, µs |
|---|---|---|
| Plain JDBC on retained statements: begin, select, update, undo insert, commit | 37 to 39 | |
| Wrapper, update by key | 46 to 49 | 15 to 17 |
| Wrapper, insert | 38 to 43 | 14 to 17 |
| Wrapper, update that is undone | 46 to 51 | 40 to 44 |

In a profile, 65% is inside `sqlite3_step` (COMMIT alone 37%), 5% is the driver's autocommit check
after each statement and 2% the schema-version query. All proxy dispatch is about 1%, so dynamic
proxies stayed.
