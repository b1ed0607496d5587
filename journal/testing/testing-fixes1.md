# Test of a3ae5b1, 6b48aed, b3bf457, 004e1a5 and 1e94a6a, at 558470d

A model ran these tests.

| Find | Result | Commit | At bee8636 |
|---|---|---|---|
| 01 | After a rebind under another name on another server, a rolled-back credit is spent | b3bf457, 004e1a5 | The script passes |
| 02 | The undo goes to the previous database if the names differ only in case | b3bf457 | Fails |
| 03 | A named `pg_basebackup` stops all global writes | b3bf457 | Passes |
| 04 | A confirm gets another `java.sql.Time` or `Locale` | 6b48aed | Fails |
| 05 | After the upgrade, a debit gets 23514 despite a committed credit | 004e1a5 | Passes |

Each failed in 2 of 2 runs, and its control passed once.

## What held

- `upgrade/run`, once plain and once with `--load --kill` (needs `QUORATE_PREVIOUS_CHECKOUT`). Three nodes, PostgreSQL and MariaDB. Pending at the upgrade: 3 undecided transactions, 2 undos, 2 commits with deferred credits, a half-confirmed and a half-cancelled action pair, and 4 parked conflicts (then `retry`, `restore`, `keep`). All rows and callbacks were right, without a loss alert.
- The loaded run added lock waiters, services of both releases and 8 faults: 2,693 transactions, 1,762 committed, no violation.
- `history/lib/run` with 10 faults: 1,468 transactions, 1,823 reads, no violation. A run without faults at a higher rate (1,437 transactions) had no safety violation, but 11 begins over 2 s. It shared three cores with another scenario, so I did not judge those.
- 120 rollbacks of mixed credits and debits on 10 table shapes and three databases: 118 exact. The other two are the SQLite lead below.

## Changed tests

Less strict:

1. `NonTransactionalWriteTest#newTriggerDoesNotFireForPendingCredit` (004e1a5) replaces the rollback by a commit. With a rollback the assertion no longer holds: `review-credit-undo-fires-new-trigger/run` (which omits the locking read) leaves -1 in the ledger, and nothing at bee8636. jdbc.md documents that a later trigger fires for an undo, so this is a cost to record.
2. `ReservationTest#saveDoesNotOverwriteCreditThatItsReadMissed` and `#deleteDoesNotDiscardCreditThatItsReadMissed` now test an undone credit. Neither they nor `PendingCreditTest` cover a pending credit of 0.2 any more, although those remain supported. That gap hides find 05.

Relaxed with the design: `RoundTripTest` allows 5 round trips instead of 4; `ReservationTest` expects a credit to block debits and to be visible early; the black-box check replaces "no credit before the commit request" by undo and exclusion checks; `idleDatabaseStoresNoCheckpoints` allows one batch per second; the JDBC `PhaseTwoTest` expects surviving records to be undone. The other changes are as strict, by reading. I ran no unit tests.

## Observations and leads

- The upgrade rolled back all three undecided transactions in both runs, with "reason UNKNOWN". CORE-4 allows that, but the steps of 0.3 do not say so.
- SQLite, reservable `integer`: `+ 0.1`, `- 0.7`, `- 3` in three branches parks the undo without an outside writer. One run; bee8636 not tried.
- Behind PgBouncer, a local commit after a successful and a failed write throws 25P02; directly it returns. One run.
- Not run: `DurabilityMonitor` refreshes only on a branch, so the first branch after an idle time gets an arbitrarily old result.
- Not run: probes of one cycle may pick two victims if the ages differ by about 1 s; the visit set may drop the short path after a long one.
- Not run: `LeaseTimer` never expires a lease in instances that live under 30 s; a second, non-home schema is not remapped after a copy.
- 1e94a6a got a reading and general load, but no targeted bulk or deadlock test.
