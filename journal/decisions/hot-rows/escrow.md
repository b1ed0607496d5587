# Debits and credits of one row commute

Status: current.

This supersedes the exclusive credits of [history/01](../../bugs/hot-rows/history-01-credit-applied-twice.md), and the parts of [reservable-columns.md](reservable-columns.md) about credits.

**Problem.** A credit took the write lock. A fee account that every checkout credits accepted 33 to 119 per second, and `marketplace.toml --scale 0.25 --reservable`
committed 3% of its load. One refund behind a payment of 5 s delayed a product's other buyers from 0.2 s to over 4 s, and so did a local restock.

Deferring credits to the commit had failed three times, because the row lacked the amount: it was applied twice, overwritten, and overflowed after the commit.
So a credit must apply at once. Then a debit must fit without the undecided credits, and a credit without the undecided debits.

**Roofline.** A row is limited by the time under its database lock. With one commit per addition that is an fsync and two round trips, or 400 to 1,500 per second. With
[combined commits](combined-debits.md) it is one undo row per addition. The coordinator should add no wait and no log entry to those of a debit.

## Where the sums live

Only the last two were built.

| Option | Judgement |
|---|---|
| Two columns in the user's row | It passes an exhaustive model, but needs a schema change, and an update of the hot row in the phase two of every commit |
| A table of Quorate's own | The same work in phase two, which today only counts and deletes records. A debit needs a subquery that is evaluated after its row lock. PostgreSQL rechecks only the target row on the old snapshot, and InnoDB takes gap locks |
| The undo records | A debit would need a query after its update, and records stay for up to 0.5 s after their commit |
| A grant that returns the sum of credits | Wrong in the model: a later credit can overtake the debit, and raise the value that it tests |
| Reservations with a direction, which alternate in batches | Prototype 4af8677b. One slow holder stops both directions |
| **The resource group keeps both sums, and the later of two additions protects the earlier** | Chosen. No table, no statement and no work in phase two, and the same on all databases |

The stale sum is harmless if a *credit* tests the *lower* bound too. When a row has amounts of both directions, each addition requires the value to be further from both
bounds than the sum of all of them, the **margin**. Take the latest granted of the additions that have run. Everything that had run before it, and everything that runs after
it until a still later one does, was in its margin. So its test covers each order and each subset of undos. The test is one more condition of the same `UPDATE`.

The margin counts applied amounts twice, so it is up to twice what exact sums would need. Nearer to a bound, an addition waits for the opposite ones that were granted
earlier, which is the design with directions, in the order of arrival. `EscrowModelTest` runs the rule on the real table, and finds a violation if a statement tests only its own bound,
if the margin has only the opposite sum, or if amounts are released before the undo.

A guard such as `balance >= ?` is a bound too, so an amount is the distance that the statement needs. A `CHECK` raises the floor. Where a limit is unknown, as with a
domain or a generated column, credits stay exclusive.

## Measurements

All processes shared 11 cores of a 32-core machine whose load average was 40 to 120, on loopback and with fsync. Only large differences mean anything.

`memory` participants, one row, three groups, two alternating runs each. A cell has the share of commits, and the buyers' p50 and p99 in ms.

| Traffic | Escrow | Alternating directions |
|---|---|---|
| 500 debits and 500 credits per second | 1.00, 36, 148; 1.00, 53, 155 | 1.00, 127, 491; 0.96, 295, 998 |
| The same, and one debit per second holds for 0.5 s | 1.00, 29, 89; 1.00, 37, 112 | 0.88, 673, 1,456; 0.95, 276, 1,267 |
| `hot_row_slow_holder.toml`: 500 debits, one refund, and half a holder of 5 s | 1.00, 15, 69; 1.00, 32, 130 | 0.00, 4,694, 4,899; 0.04, 11,002, 15,786 |

The prototype's waiters send a second request, which a queue in the lock table would save. That affects the first row, and not the stalls of the others.

On PostgreSQL, the buyers' p99 in `hot_row_slow_holder.toml` was 281, 172 and 135 ms, and 144, 163 and 146 ms in alternating runs without its refunds.

`marketplace.toml --reservable` has met its expectations in no run on this machine, and had no safety violation. With `--audit` it committed 0.95 with `memory` at scale 0.1, 0.53 and 0.48 with SQLite at 0.1 and 0.025,
0.31 to 0.59 with PostgreSQL and 0.13 to 0.26 with MariaDB at 0.025. The processors were saturated, so these runs do not show its limit.

The rates of one row with real databases are in [combined-debits.md](combined-debits.md#followers-without-connections).

## Reads

A query must not show an undecided credit. A run beside N of them, of which 3% roll back, is valid with probability 0.97^N, which is 3% at 4,000 per second and 30 ms.

| Option | Judgement |
|---|---|
| Subtract the undone credits from the result | It needs a query engine for predicates and aggregates |
| Take the row's write lock | It waits for slow debits, and stops the buyers |
| **Each credit reserves a second key, which a starving query locks** | Chosen. The query is validated as usual, so the pause has no part in safety |

## What was wrong

- A waiter near a bound first awaited up to 64 holders, each with a deadlock probe. The prototype, in which every other request waits, then committed 3% at 1,000 per second. With the latest four it commits nearly all.
- A pause can close a cycle: a checkout holds the seller's key and queues for the fee's. The victim was chosen by age and hash, so a query could fail a checkout. The pause is now the victim.
- The batch of a combined commit used the SQL of its first statement for all. Only some have a margin, so the texts differ.
- String literals were masked as `?`, so a guard beside one had no known operand, and its amount was unbounded.
- The oracle of `RandomCounterTest` rejected a read between the two additions of a transaction that then committed. That is a decided value.

## A sold-out row with refunds

At a bound, additions wait for the earlier opposite ones, so their queue alternates between the directions, and each change lasts a whole transaction. Each waiter also raises the margin of the later ones.
With more buyers than refunds, the queue grew until its waiters timed out, the refunds too.

| Option | Judgement |
|---|---|
| A waiting or failed debit gives up its amount | Not built. It needs a new log record and a new safety argument, and the excess buyers would still wait until their timeout |
| Refuse any addition behind a waiter | Not built. It refuses refunds, which are what ends the queue |
| Refuse the direction with the larger sum | Not built. The direction that waits has the larger sum, so the choice would flip |
| **Refuse the additions toward the bound, once eight wait and one of them leads away** | Chosen. It is policy of the leader, and changes no margin. The participant names the direction, because only it knows the bounds |

The refunds then raise the value until it exceeds the margin, and nobody waits. `hot_row_sold_out.toml` with `memory` participants, three groups, fsync and loopback, on ten busy cores, one run each:

| | Refunds that commit | Sales per second | p99 of all outcomes of sales |
|---|---|---|---|
| Before | 0.47 | 92 | 2,051 ms |
| With the refusal | 1.00 | 197 | 34 ms |

### With PostgreSQL

That workload still lost refunds to their timeout of 2 s. Its history showed two causes, and both were waits in the wrapper that no deadlock probe sees.

- **The queue of failed debits had no direction.** A refund queued behind hundreds of failing buyers, while every later debit waited for it. An addition that returned from a wait also went to the end of that queue.
  The queue is now per direction, and serves each step by its first arrival.
- **The leader of a combined commit kept its followers while it awaited an opposite addition,** which could await one of those followers. Only two timeouts of 1 s ended that cycle.
  A leader now releases its followers and the row's permit before any wait for another transaction.

I first blamed the polling interval of a failed debit. The slow refunds took almost exactly 1 or 2 s, which no sum of those intervals explains.

One run each, on ten cores, with fsync and on loopback:

| | Refunds that commit | Their p50 and p99 (ms) | Sales per second | p99 of all outcomes of sales (ms) |
|---|---|---|---|---|
| Before | 0.983 | 203, 1,941 | 185 | 847 |
| With the first change | 0.999 | 58, 921 | 190 | 165 |
| With both, in a run with slower syncs | 0.961 | 110, 762 | 186 | 583 |
| And margin conflicts without a row lock, two runs | 1.000; 1.000 | 40, 243; 55, 292 | 191; 189 | 147; 190 |

The third run had no timeout, but its pool refused refunds. Each of the 370 buyers per second that the coordinator refuses had first locked the row, to learn why its update matched nothing.
PostgreSQL now reads the row without a lock for that. The result can only cause a wait, so it need not be current. MariaDB and MySQL were not measured with this workload.
