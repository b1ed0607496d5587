# Prepared branches

Status: current.

## The problem

Undo records need an analysis of every statement, so a service that writes through procedures, writing triggers or updatable views could not take part, and neither
could one in another language. Change data capture also forwarded writes that were undone later. A database's own two-phase commit has none of these limits.

Probes on PostgreSQL 15 and 18, MySQL 8.0.29, 8.4.2 and 9.6, and MariaDB 10.11 had shown the traps. Each has a test in `servers/prepared`.

| Trap | Answer |
|---|---|
| In an aborted transaction, or outside one, `PREPARE TRANSACTION` succeeds and prepares nothing | The script first closes a cursor of the branch's transaction, which fails in both cases |
| A rollback before the prepare finds nothing, and the late prepare succeeds | A barrier (P4) |
| A repeated commit and a lost branch both give "unknown identifier" | A witness row (P3) |
| Two branches of one transaction block each other, and cannot see each other's writes | One branch per resource (P1) |
| After a crash, InnoDB keeps only the locks of changed rows | Writers wait for the recovered branches (P8) |
| MariaDB answers `XAER_NOTA` while the preparing connection lives, and revived a rolled-back transaction in 3 of 3 crashes | Refused |
| Another PostgreSQL role cannot finish the transaction | The script sets the pool's role before it prepares |

## Decisions

**No new logged state.** A branch is an acquire without keys and the vote `PREPARED_DEFERRED`, so its commit is an existing confirm command. The first design logged the mode as
a property of the resource. That is unnecessary: the database's identity row has it, as a prefix of the stored name, which instances of every release refuse. The
bound server's description also names the table of branches, so the group refuses the other mode until the resource is retired.

**Barriers instead of a scan.** The first design let a late prepare become an orphan, and had the leader log a rollback for each orphan that a scan found. That needs a new
request, and leaves locks for up to a second. The witness row has the key of a barrier for free, and the existing commands already name the branches without a vote. It costs
one rule: a branch prepares only after its grant, where the first design let the two overlap. The scan remains, for the alert.

**The database refuses a second execution.** The first design listed prepared resources in the header. That misses a caller whose branch is still open, and parallel calls.
On PostgreSQL, a transaction-level advisory lock survives the prepare and a crash, and shares the round trip of the begin. On MySQL, `XA START` refuses a duplicate identifier.
So identifiers have no branch id. That is safe because nothing is accepted after the decision, so a delayed commit or rollback cannot meet a later branch.

A second call after a write cannot be served instead. The first call's receipt promises a prepared branch, and neither PostgreSQL nor MySQL can resume one, or show its writes to another session. So the second call would read old rows and wait for its own transaction's locks.
Leaving the branch open until the commit would need a prepare round in the protocol, and a route to the instance that holds the connection.

**A held cursor guards against `COMMIT`.** Without a parser, a script could commit an undecided branch. `DECLARE ... WITH HOLD` is evaluated at the commit, so a cursor with a failing
cast aborts it. A deferred constraint would need a write, and so a transaction id for read-only branches. A check of the first keyword gives the common case a clear message.

**The initiator waits for visibility, and not the home group.** Holding the commit's reply in the home group would need a logged flag per member, and a repeated request after a failover
would find only the outcome. Receipts name the resources instead, and the client asks their groups. Waiting in readers would cost every query, and miss other programs.

**MySQL's lost read locks.** Refusing branches with locking reads needs a parser. Delaying this resource's writers after a restart protects the same set of writers as global locks do.
Only the server could restore those locks before another program connects, so `MysqlPreparedTest#crashKeepsReadLocksOfBranchForOtherPrograms` is expected to fail. Likewise, only the server decides when it writes its binary log.

**Strict scopes without a parser.** A local transaction without a scope is read-only, so the database refuses its writes.

**A wrong guess.** It seemed that every style of `TransferTest` would carry over. A lock of the application around a local transaction does not: it is freed while the write is
invisible, as with any XA transaction manager. The guide states it first.

## Phase two

The first version took and freed its fence, stored two checkpoints and deleted witnesses in every batch. At moderate rates a batch has one or two commits, so that was most of its work.

| Change | Effect |
|---|---|
| On MySQL, delete witnesses by a join on the primary key | A condition on the key, even with `FORCE INDEX`, scanned the small table. It waited 1 s for the witnesses of prepared branches, whose commits were queued behind it. The checkout's p50 was 2.4 to 5 s at 100 to 140/s, and 39 ms with all changes of this table. Only a load run showed it |
| Delete witnesses once a second, and store only the final checkpoint | Three syncs fewer per batch. A crash leaves up to a second of rows |
| Keep the fence for 100 ms | Three statements fewer per batch |
| On PostgreSQL, store position and checkpoint with one statement | One sync fewer per batch, also for undo records |

The last three were not timed separately.

## Costs

One run on 14 cores of a busy host, with fsync on, over loopback, at `--time-scale 0.6`:

| | No coordinator | Prepared | Seata | Target |
|---|---|---|---|---|
| PostgreSQL CPU at 140/s (ms) | 2.71 | 4.41, or 1.63 times | 4.50 | 1.5 times: **missed** |
| MySQL CPU (ms) | 2.68 | 4.70, or 1.75 times | 4.12 | 1.5 times: **missed** |
| p50 (ms) | 10.5 | 27 | 46 | |
| Highest rate (/s) | 2,630 | 645; its best step had 784 | 760, its best step | Above Seata's: **missed** |
| One hot row (/s) | | 47 | | |

An earlier run of prepared mode alone reached 565/s, with a best step of 760. A prototype without checkpoints, timeouts or a coordinator had needed 1.27 times the bare CPU on PostgreSQL, and 1.09 on MySQL.
Profiles of both servers are flat, and their top entry is the context switch, so the cost follows the round trips and syncs. [The cost of prepared mode](prepared-cost.md) has the later work.

## Faults

`check-shipping` found that a restarted service hung. Its startup ran `CREATE INDEX IF NOT EXISTS`, which waited for a branch that the killed instance had prepared, and phase two started only after the migration.
It now starts first if such a branch exists. After that fix, 20 faults at 25 requests/s gave no violation in 5,009 requests with all databases prepared, and none in 4,734 with undo records in the Java services.

Two tests passed with their mechanism removed. One swallowed its own timeout, and now asserts the duplicate key. The other showed that a background claim after an outage was needless, because the group
sends an unclaimed instance empty batches, so that code was deleted.
