# The core at ea2fa63c

A model ran these tests. Its scripts are not in this repository.

All finds are in the JDBC wrapper, and need no fault. Each script exited with 1, and its control with 0. Causes come from reading.

| Find, worst first | Fix | Result |
|---|---|---|
| 01 | W7 | A poller of an indexed status ships an order whose payment was undone |
| 08 | W10 | MySQL's `FOR UPDATE OF job SKIP LOCKED` returns an undone value of the joined table, which commits |
| 02 | W10 | A credit with a minimum balance skips a row because of an undone debit |
| 10 | W7, W10 | A debit's version check accepts the version of an undone debit |
| 03 | W10 | A debit returns an undone balance, or matches because of one |
| 04 | W7 | An earlier read of an undone debit is saved in a text column |
| 05 | W7 | An earlier read is forgotten after one 40001 or an increment |
| 06 | W13 | A constraint on a generated column parks a debit's undo |
| 09 | W7 | Regression: an old query fails every retry of an update |
| 07 | W10 | Parameter defaults, `alias.function` and SQLite's `IN table` are not validated |

## What held

`history/lib/run` with three databases, `known_bugs=true`, small snapshots and the nodes' logs on tmpfs, on four cores:

| Seed | Nodes | Faults | Global transactions | Safety violations | Begins over 2 s |
|---|---|---|---|---|---|
| 7301 | 3 | 31 | 3,813 | 0 | 177, up to 4.6 s, beside my other load; not judged |
| 7302 | 3 | 36 | 5,597 | 0 | 154, up to 3.7 s, all after a restart of all nodes (a known issue) |
| 7303 | 5 | 31 | 6,348 | 0 | 0; no restart of all nodes. The checker reported all 18 corruptions |

- `lock-load/run` (S1): 25,425 transactions with multi-key locks, reservations and upgrades; 24 kills and pauses. No overlap among 82,137 intervals, and no lock wait timeout.
- `action-load/run`: 1,000 transactions of up to three slow, failing actions; 12 node kills. Outcomes and orders were right.
- `differential/run` compares other transactions' results and the final rows with a database that never had the undone writes: 8305 rollbacks on four databases. No undo was inexact or parked.
  It found parts of 03 and 07. I attribute its other reports to the harness: pgJDBC's binary `getString`, the row order of `u = u + 1`, and the
  undefined assignment order of a multi-table `UPDATE` (where the wrapper's result does differ from the driver's).
- A7 got a reading and the history's 445 late commit requests, but no test of `close`. S1 got no test with tens of thousands of waiters.

## Leads

- Seen once on two databases: a `DELETE` that follows an earlier read of an undone value commits, and so does a save after `SELECT id ... FOR UPDATE`. The first is not in the known issues.
- Seen once (7301): one branch got `WRONG_DATABASE` in a run that only restarts its databases.
- Not run: `GrantCandidates` reindexes every waiter of two keys whenever writers of higher priority alternate between them.
- Not run: `PendingUndo` polls about 25 times in a rollback's first second, which multiplies requests during an undo backlog.
- Not run: JDBC-2 covers only the initiator's context, so it may miss a participant in the same process.
