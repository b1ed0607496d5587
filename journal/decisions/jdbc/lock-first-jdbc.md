# Locks before the connection, and replay instead of waiting

Status: current.

**Problem.** A branch that waits for a global lock while it holds a database row lock blocks the
undo that it is waiting for (fault case 41), and one that holds a pooled connection lets a hot row
drain the pool (44). But JDBC reveals a transaction one statement at a time, and a generated key
exists only after the write.

**Decision.** Lock keys are computed twice. A *prediction*, from parameters or a preliminary read,
is queued for without a connection. The *real* keys come from the row images, and whatever the
prediction missed is requested without queueing. On a conflict the transaction rolls back, waits
and replays. Safety rests on the images alone, so a codec that is unsure of a conversion may decline
to predict. That is why SQLite's affinities and MySQL's collations need no exact model in Java.

Uncontended rows have since moved to [one acquire per branch](../coordinator/one-acquire-per-branch.md), and the rule for closed
results below [was wrong](../reads/read-validation-in-the-wrapper.md).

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

A replayed insert draws a new generated key on PostgreSQL and MySQL, so in the first version "insert
the order, then update a contended row" always failed with 40001. A single-row insert that returned
its key is now replayed with that key as an explicit value. Other returned values that differ, such
as a default of `now()`, still fail the replay.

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

In a service process of `quorate bench` (checkout at scale 0.03, busy machine, 73 µs per branch
without the JIT compiler), phase one is 46% and phase two 8%. BEGIN and COMMIT together are 18%.

## Group commit: not built

Sharing one local commit among branches can save at most those 18%, and only when branches of one
database overlap. At the target rate a database gets 1,333 per second and is busy 6% of the time, so
they rarely do, and each waiting branch would add a thread wake-up that costs as much as it saves.
The hot row does not need it either. With 32 virtual threads debiting one reservable row, on 4
shared cores with a stub coordinator and no phase two, three alternating rounds each:

| Writers queue | Pool of 1, branches/s | Pool of 7, branches/s |
|---|---|---|
| In the pool, then for the writer permit (kept) | 16,705, 18,828, 19,612 | 17,463, 20,462, 16,943 |
| On a semaphore before the pool | 16,574, 20,462, 20,041 | 23,119, 22,139, 20,503 |

The semaphore avoids HikariCP's spinning hand-off and gains 0 to 30% on a saturated database. It was
not adopted: its holder can block on an exhausted or unreachable pool, and then stops the writers of
every other pool for that file. On PostgreSQL and MySQL a debit holds the row lock through the
commit's fsync, so there combining would pay; that limit has not been measured.
