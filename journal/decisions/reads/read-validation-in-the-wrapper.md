# Read validation in the wrapper

Status: partly superseded by [A statement waits only if an undo could change its result](../jdbc/statement-waits.md).

**Problem.** A write could commit after its transaction had read a value that was then undone. An immediate retry after a
rollback debited twice in 47 of 50 tries, and a guarded debit that matched no row, because of an undecided one, was lost. The
replay made it worse: it did not compare closed reads under READ COMMITTED, and it released advisory locks, so 200 commits
gave 68 increments. The rules are V1 to V8 in `docs/internals/architecture.md`; this entry is about the wrapper's half.

**Decision.** A local transaction has *commit conditions*: its locks, its marks, and its reads with their positions. One request
confirms all of them, and one loop handles every refusal: roll back, wait without a connection, replay, compare, ask again. A
constraint error, a zero count, a locking read and a write that cannot be captured are all just reads with other keys. Only the
request before the local commit is needed for safety. Earlier ones are policy: they let a statement wait, where a later request
could only give 40001.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| When marks are sent | With the first lock; before the commit | Before the commit. Two updates of different rows by an unindexed column both hold the table's mark and both read it, so early marks deadlock them every time. Found by reasoning, before any run |
| A stale read of an ended local transaction | 40001; check every such read at once; repeat it | Repeat it, up to 1,000 values. A check per read costs a round for each `findById`. Plain 40001 also fails reads that the undo did not change, and reads of the restored row before the undo is logged |
| One position per transaction or per read | | Per read. One stale read would force the comparison of a valid read of a hot row, which committed writers keep changing. Beyond 256 reads they are merged |
| A replay on a busy table meets new writers | Validate again; wait with the connection; compare with the validated run | Compare. Validating again never ends, and waiting with row locks blocks the undo. A write compares its locked rows, and its changes too if it has a subquery |
| A result that is still open at a replay | A new read; buffer it; compare its rest | The old result is drained before the rollback, and the new one is compared row by row as the application advances. The first difference makes it a new read |
| A failed statement | Makes the transaction unreplayable; is replayed | Replayed, expecting the same error. Validation causes more replays, and "insert, catch the duplicate, update" would fail on each |
| `SKIP LOCKED` | Query, then collect the keys; select the keys, then confine the query | Confine. Two runs skip different rows, so the old order could return a row without its global lock |

## What a replay compares

Comparing every read fails nearly each `SELECT quantity; UPDATE ... quantity - 1` on a hot row. Comparing none of the closed
ones was the bug. Now a closed read under READ COMMITTED may differ only if the coordinator has found it valid, the transaction has no
advisory lock, and no `UPDATE` without a `c = c ± x` overwrites a row that it read by key. The last condition is beyond the contract:
the bare database loses that update too, but a wait would widen its window from microseconds to the length of a queue.

## Statements that may commit

A procedure or MySQL's `TRUNCATE` cannot be run, checked and rolled back. It waits first, runs after a savepoint, and is validated
again only if the savepoint still exists. A writer that arrives in between can still get a parked undo; closing that needs a table
lock in the coordinator, which every write would pay for. That was wrong; see [self-committing-statements.md](../jdbc/self-committing-statements.md). A rollback that MySQL reports as incomplete (MyISAM) now ends the replay,
which used to repeat such a write.

## Wrong guesses

- Statements without a table seemed safe to exempt from comparison, for `nextval` and `now()`. `SELECT @copy` has no table either.
  The exemption ends once a statement has changed the session.
- A retry after a stale definition could prepare its session again, I thought. It did so with the stale plan and failed 18 test runs.
- With an `OFFSET`, `SKIP LOCKED` counts an undecided row that it does not return. Fixing that would lock every row of the offset.

## What an independent trial found

| Finding | Change |
|---|---|
| A replay took `GET_LOCK` twice, and `@n := @n + 1` numbered rows from 4 | Such a transaction is not replayed. `set_config` and a variable that is assigned before its use still are, because row-level security begins every transaction with one |
| `SELECT @@IDENTITY` was not compared, so a child row got another parent's id | The exemption for queries without a table became a list of clocks, random values and sequences |
| A guarded debit directly after a committed credit failed | It waits for marks that only credits have, at most twice. Waiting only for *decided* credits does not work: `commit` returns before the resource group knows. Waiting for all reservations would deadlock the buyers of a sold-out row |
| `catch (...) { save(findById(id)) }` stored the rolled-back value in 4 of 30 tries, on one thread | The thread's next local transaction waits for the undo. Waiting inside `rollback` would miss `close`, which never blocks, and would hold threads that read nothing |
| `find`, then `refresh` with a lock: 98 of 277 failed on MySQL | A lock supersedes a valid earlier read of its row |

## Cost

`UPDATE ... WHERE id < 3` now waits for every undecided writer of its table, also of row 3. A write that cannot be analysed needs an
instant without any writer that it may touch, so on a busy database it gets 40001.
