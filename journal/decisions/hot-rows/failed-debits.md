# A debit fails only if no undecided debit has its amount

Status: current.

**Problem.** With a stock of 1 and one undecided debit, a second buyer's guard counted 0 and its transaction committed "sold out". The first rolled back, and the stock ended at 1.

A debit gets its marks before it runs, so a buyer that has failed holds the same marks as one that has succeeded.

| Option | Result |
|---|---|
| Wait for the row's debit marks | [Tried earlier](../../bugs/hot-rows/debit-refused-before-undo.md): the buyers of a sold-out row failed each other in all six configurations |
| Fail with 40001 if another transaction holds a mark | The same holders, so the same failures |
| Request the marks after the write | A second coordinator wait in every checkout, under the hot row's database lock |
| Withdraw a failed debit's marks | Marks belong to the transaction, whose other branches may have debited the row |
| **List the holders, and read their undo records** | Chosen. The records show who has subtracted from which row. Only a failed debit pays: up to two unlogged requests and one query for each 64 holders |

Only the first and the last were built.

The debit waits without its connection for the holders that have subtracted, and runs again. Deadlock probes do not see that wait, so it ends with 40001 after 3 s.

An undo between the debit and the lookup makes the marks stale, and the debit runs again. But the undo of a failed buyer's other writes releases the same marks, so in a
sold-out sale every attempt could be stale. The third attempt therefore locks the row first, which excludes undos, and ignores staleness. Locking in the first attempt would serialize all
failed buyers on PostgreSQL for a round trip each.

A guarded debit without a unique key can skip one row and count another, so it is checked even if it succeeds.

**What failed.** Under REPEATABLE READ the lookup uses the connection of phase two. At first it waited for that connection, and `manyThreadsNeverOversell` got 40001 in four of six
configurations. The probable cause is that the failed debit's row lock blocked an undo on it. The lookup now gives up after 50 ms, and the debit rolls back and runs again.

**Later.** [A sale under load](../../testing/testing-declarations.md) showed that most failed debits needed all three attempts. The second now locks the row, and concurrent debits share a check.

**Queueing before the pool.** The check holds a connection during a coordinator request, and the other buyers blocked behind it with theirs. Once a debit of a row has failed, two at a time may borrow a connection,
until one succeeds. A failure by a secondary key is shared too, or the queue would advance at one check per buyer. On MariaDB the first version had no effect, because a write that travels with
the commit looks successful until then. A queued debit is therefore sent at once. Credits with an upper bound use the same check, in the other direction.
