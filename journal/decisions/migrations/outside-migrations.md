# Guarding migrations that bypass the wrapper

Status: current.

**Problem.** A backfill from `psql` copied an undecided 7, which stayed after the undo. Outside DDL parked undos ([k19](../../bugs/migrations/k19-migration-overlaps-branch.md)).

## `quorate migrate`

It holds the existing advisory lock for all tables, so that branches wait and are replayed. That alone is unsafe: the lock ends with its session, and
the migration runs in another process.

| Option | Verdict |
|---|---|
| A heartbeat that kills the program when the lock is lost | Rejected by reasoning. Branches commit between the loss and the kill, and `SIGKILL` of the command ends the heartbeat too |
| A watchdog process | The same window |
| A flag that each branch reads | A read in every checkout, which release 0.3 would not make |
| `CHECK (payload IS NULL)` on `quorate_undo` while the program runs | Chosen. Adding it proves atomically that no record exists. It is durable and replicated, costs a branch nothing, and binds instances of 0.3 |

The price is that a killed command stops global writes until another run ends. SQLite has neither advisory locks nor `ADD CONSTRAINT`; a trigger takes
both roles, and lets transactions that already have a record finish.

## The DDL guard

| Option | Verdict |
|---|---|
| Reject all DDL while any record exists | Under load that rejects temporary tables, new partitions, and the wrapper's own additive DDL |
| Exempt the wrapper's sessions by a setting | A session setting leaks through PgBouncer, and a local one cannot precede `CONCURRENTLY` |
| Judge by the lock modes in `pg_locks` | A new partition or nullable column locks as strongly as a dropped column |
| Compare the locked tables' catalog rows with the transaction's id | Chosen. The rule is the same for every client |

The guard finds a table's records by searching the payloads for its encoded name, which can only err towards a rejection. It runs at the command's end, under
its table locks, so no record can follow. It is a second line of defence: it does not cover a single partition or a record that arrives during a concurrent index build.

## The write guard

The first design had the wrapper supply a setting. Branches could send it in an existing round trip, but local writes, phase two, repairs and migration
connections would each need it, in every database, for an optional guard. The account identifies the service at no cost, also behind a pooler. It does not
catch a script that borrows the service's password.

## No default can protect an outside backfill

A later model tried to refute this, on paper, and failed. Let an undecided write change a value from 10 to 7. One outside program reads it and inserts it into another table, and a second inserts the constant 7.
Both leave the same rows and the same undo record, yet only the first is wrong after the undo. So no undo or check afterwards can be exact. That leaves three ways to prevent it:

| Option | Verdict |
|---|---|
| The program cannot see the value, or waits for it | That is prepared mode. With undo records the value is committed, and no lock outlives the commit |
| The program cannot write | That is the write guard. As a default it needs the tables' owner, and rejects every other writer of the database |
| The undo is a conflict if any other column of its row has changed | It covers only a copy within that row, parks the undo of every harmless outside write, and needs whole rows in each record |

## A new column of a table without a key

After a write of its own transaction, a migration did not wait for that table's writers, because its locks can block them. That could park an undo. It now always
waits, and fails with 40001 if it blocks them.

## Changed tests

| Test | Change |
|---|---|
| `UndoKnownIssueTest#migrationOutsideTheServiceCopiesNoUndoneValue` | `OutsideMigrationTest#backfillCopiesNoUndoneValue`, and `PostgresqlGuardTest#writeGuardRejectsOtherAccountsExceptInAMigration` |
| `AddedColumnTest#undoAfterDdlThatBypassesTheWrapperIsNotParked` | A case of `PostgresqlGuardTest#ddlIsRejectedUntilTheWriteIsSettled` |
| `MigrationOverlapTest#newColumnOfKeylessTableDoesNotWaitAfterAWriteOfItsTransaction` | It required the unsafe behaviour, and now expects the refusal |
| `ScratchDatabase` | Its direct connection turns the guard off, so tests of unguarded DDL still test that |
