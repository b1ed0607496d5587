# Operator's tools and upgrades at 8c50b7a4, with TLS

A model ran these tests on five busy cores, so no time bound was judged. Each find failed at least twice, and its control passed once. Causes are from reading the code.

| Find, worst first | Result |
|---|---|
| 05 | After a plain `CREATE INDEX`, a read through that index misses undecided debits and commits an undone value. With two instances, also for seconds after `DROP INDEX` |
| 02 | Once the version column is declared, as the upgrade requires, the undo of an earlier debit keeps failing on PostgreSQL, or leaves the undone version so that a stale save commits |
| 01 | Once a column is no longer declared reservable, as the changelog advises for `sold`, a read of its undone debit commits |
| 03 | A column that is newly declared reservable spends an undecided addition, and ends at -5 |
| 04 | `status` says `unavailable` and "No leader" if only the operator cannot reach a working leader |

01, 02 and 03 share a trigger: declarations change while records are unsettled. All three also occur between two deployments of this release.

## What held

`procedures/README.md` lists 17 scripts, each with one completed run per release or configuration. The audits compared replies, outcomes, ledgers, balances and callbacks of 10,081 transactions, without a difference.

| Procedures | Transactions |
|---|---|
| Zones, rolling restart, membership, new address; empty, old, damaged and full disks | 3,071 |
| Backup of all nodes, lost majority, recovery from an archive | 1,780 |
| Move, restore, `rebind` and `retire` of databases | 183 |
| New authority, revocation, expiry and renewal. The `expiry` script exits with 1 for its status check (04) | 1,979 |
| Seven alerts fired when expected, and `ReplicaMissing` became pending | 194 |
| Upgrades from dbde1d7 and bee8636, with undecided transactions, a lock queue, pending undos, deferred credits, half-finished actions, conflicts, and an interrupted `replace` | 2,874 |

After upgrades, 144 statement sequences on PostgreSQL, MariaDB and SQLite had the expected rows; their versions were not compared. Accounts with only the grants of 0.2 worked, also on MySQL.

## Observations and leads

- The first `upgrade_statements dbde1d7` run parked one order as lost. The script had omitted step 1's wait for the backlog, which matches a known issue. With that wait it passed.
- An undo of 0.2 is parked if a trigger copies `OLD.sold` to another column. `recover show` then says "No row has changed since"; `restore` ends it.
- Not tried: `recover resolve` of records of 0.1 and 0.2 that lack version or time zone marks; `excludeTable` added while records are unsettled; a revoked certificate at a node with an old disk.
- Not tested: the other six alerts, the console, systemd, database failover, a restore from a backup under load, and wrong clocks. `mariadb-dump` is not installed, so the logical move used PostgreSQL.
