# One statement for a commit's preconditions, its undo record and the commit

Status: current.

It supersedes the costs that `journal/bugs/migrations/k19-migration-overlaps-branch.md`, `journal/bugs/jdbc/operator2-02-restore-in-place.md` and `journal/bugs/jdbc/operator-02-pooler-changes-server.md` state.
Their guarantees stay. [A later entry](unprepared-commits.md) adds two preconditions and an optional function on PostgreSQL.

## Problem

Each of those fixes added a query before the commit of a write: the migration keys, the checkpoint, and behind a pooler the server. In the Spring checkout of
release 0.3 they took 7 of 44 round trips, while the branch held its row locks. A trial that merged them gave 0.93 of PostgreSQL's CPU and 0.97 of MySQL's.
Three loops replayed a commit: for a migration, for a changed definition, and for combined debits.

## Roofline

The bare commit takes one round trip, so that is the floor. Hand-written undo with all guards costs 1.3 to 1.5 times the bare statements' CPU.

## Decision

`CommitPreconditions` holds the definition checks, the migration keys, the checkpoint's bounds and the expected server. Each dialect's `CommitSql` sends it with the
undo insert, or for a local write with the commit alone.

| Server | Form | After a rejection |
|---|---|---|
| PostgreSQL | An assertion inside the insert's last value, followed by `COMMIT` | The transaction is aborted, so it is replayed |
| MariaDB | The first block of the compound statement | The transaction stays open |
| MySQL | The procedure `quorate_commit_write` | The same |
| SQLite | A cached statement of its own, since it has no round trips | |

A rejection does not say which part failed. The separate queries therefore remain as the slow path: they wait for the migration, claim a new server, or raise the
error for a restored backup. They also serve the sessions for which a rejection would be common or fatal: an old snapshot on PostgreSQL, and a transaction that cannot be replayed.
The final write count and `quorate_lock_record` already shared the insert's round trip, and are unchanged.

`DatabaseCommit` has the only replay loop, and an enum says whether anything that could commit has been sent.

## Gain

| Round trips, pinned by `RoundTripTest` | Before | After |
|---|---|---|
| Between a first branch's last statement and the end of its commit | 3 | 1 |
| The same for a later branch on the same tables | 2 | 1 |
| A local update on a borrowed connection: PostgreSQL; MariaDB and MySQL | 3; 5 | 2; 4 |

## Traps

- On InnoDB a subquery of `CALL`, `IF` or `SET` is a locking read, and would wait for phase two's update of the checkpoint. `SELECT ... INTO` is not.
- The metadata lock of the checkpoint table must precede `IS_FREE_LOCK`. In the arguments of a call the test would come first, and a migration could pass in between.
  `MigrationOverlapTest#migrationWaitsForBranchThatHasFoundItsKeysFree` blocks the statement after its test.
- A driver can append the statement to any error message, and the statement contains the failure text. A lost connection would then count as a definite rejection, so the SQLSTATE must match too.
- The first single loop treated 25P02 as a silent rollback for every transaction without a record. A branch whose first write had failed then voted as if it had only read.
  `DriverValidationTest` caught it.

## Rejected without a trial

| Option | Reason |
|---|---|
| A stored function on PostgreSQL | An installation without the right to create it could not upgrade |
| More arguments for `quorate_insert_undo` | Instances of release 0.3 call it during an upgrade |
| A savepoint around the assertion, to avoid PostgreSQL's replay | Three more statements in every commit, for a rare case |
| Failing the transaction at a rejection | A migration, or a pooler's legitimate move, must only delay a write |
