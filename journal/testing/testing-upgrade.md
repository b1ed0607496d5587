# Testing the upgrade from 0.3

Both tests ran the build of 5c106b41 beside 0.4, as processes, with PostgreSQL and MySQL. The machine was overloaded, so only counts are given.

## Can one release settle the records of the other?

An instance of one release wrote to 33 databases, each with another schema, closed its data sources and rolled back. Only an instance of the other release was then started.
The cases covered reservations, versions, modification times, triggers, checks with a time zone or a stored function, and second schemas. Two were on SQLite.

| Writer, settler | Restored | Refused at the write | Parked |
|---|---|---|---|
| 0.4, 0.3 | 20 | 1 | 12 |
| 0.4, 0.3, after the fix | 25 | 8 | 0 |
| 0.3, 0.4 | 24 | 8 | 1 |
| 0.3, 0.4, with the declaration of the upgrade steps | 25 | 8 | 0 |

**Find.** Every record could be decoded, but 0.4 accepts more modification times than 0.3, and that did not depend on the format version. The undo by 0.3 found a later time and parked.
Four cases were a debit that assigned a declared `sold_at` after another write of its row. Eight were triggers that 0.3 refuses.

Until the declarations are logged, a branch now relies only on the times in `Release03Times`. `ModificationTimeSwitchTest` had 7 failures in 11 cases without that. The rejected options:

- Ignoring every declaration before the switch needs no old rules. But debits that assign `updated_at` would queue during the upgrade, although they were concurrent in 0.3.
- A `refusalReason` in the table's policy also turns off the checks of local writes. That is wrong once another instance has the logged declarations and writes the table.
- The record's mark for safe triggers does not help, because 0.3 reads it only in the repair commands.

**Not changed.** The parked case in the other direction is a trigger that assigns `updated_at` only for some values. 0.4 needs a declaration for it, which the upgrade page now puts before the deployment.

## The checkout example under load

Each run sent about 12 checkouts per second, of which a fifth were declined and rolled back. A proxy sent each call to a random instance of either release.
The nodes were upgraded, services of 0.4 were added, and those of 0.3 were paused. The switch was refused until a restart of the nodes had closed their connections.
After the switch they continued, and a node was added.

| Other events | Committed | Declined | Other rollbacks | Unknown |
|---|---|---|---|---|
| A node was added before the switch and returned to 0.3; all services of 0.4 were killed; the command was killed after its first write | 3,119 | 708 | 244 | 3 |
| Reservable stock; all services of 0.4 were killed; node 1 was killed after the command's first write | 1,789 | 428 | 0 | 4 |
| Reservable stock, after the fix; services of 0.3 restarted under the DDL guard; the command was killed | 1,414 | 357 | 1 | 1 |

The orders were exactly the acknowledged ones, and matched the ledger, the wallets and the stock. No undo record remained. The audit failed after a deliberate change of two rows.
Most of the 244 were refusals of the stock service's overloaded pool while the other instance was paused.

A fourth run returned all three nodes to 0.3 under mixed services, with 951 commits and no failure meanwhile. After the kill of the 0.4 services,
two replacements did not start, because their schema scripts timed out waiting for global writers. The switch then stopped in step 3, as documented, and named the resource without an instance.
That run's audit did not balance, with 15 phase-two commands still pending for those two resources. It was not repeated after they could be applied. No acknowledged order was missing.

**Fixed later** for tables that exist (`MigrationTest#schemaScriptDoesNotWaitIfItsTableExists`); a second migration that drops the table between that check and the statement leaves the creation unguarded. The same start failure happened once more, while the nodes restarted, and the next start succeeded. `CREATE TABLE IF NOT EXISTS ... REFERENCES` waits for the
writers of the parent table even if the table exists. `MigrationGuard` is almost unchanged since 0.3, but the failure was not reproduced with that release.

Not tested with a process of 0.3: the outbox, TCC, gRPC, replicas, PgBouncer and MariaDB.
