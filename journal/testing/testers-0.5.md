# What the testers of release 0.5 ran first

Eight models that wrote none of the code tested the real system: three on release 0.4, and five on the first fixes. These are their reports, with the leads that nobody has tried.
The fixed finds have files in `journal/bugs`. The scripts of most finds are not in the repository.

## The core at high rates: release 0.4 (commit 56d60d96)

No run showed a lost commit, a partial outcome, two holders of a lock or a wrong answer to a client. No node process exited by itself.

### Finds

Each `run` exited with 1 in 2 of 2 runs, and with 0 under `--control`. Start it as root from a checkout's root; it needs `gcc`, `nft` and `../lib`.

| Directory | Kind | Result |
|---|---|---|
| `01-late-keyed-begin-holds-key` | Stall, KEY-2 | After a client's partition of 4 to 8 s, a transaction that no caller has received holds a business key for its whole timeout |
| `02-added-group-stops-console-history` | Dead thread, `monitoring.md` | `groups add` ends the console's history on every node, and a rolling restart does not repair it |

### What ran

`lib/run [--control] key=value...` starts unchanged nodes and one load process with 6 or 12 public clients. The databases are in-memory models with undo records, barriers, terms and checkpoints, so **the JDBC wrapper is not tested**.
`lib/check_history.cc` checks the recorded history afterwards (it needs `g++`). SIGKILL loses a node's unsynced writes.

- 11 runs of 80 to 130 s: 7,149,289 transactions, 5,477,314 commits, 75 million events, 108 million assertions, 7,323 unknown outcomes.
- 3,000 to 50,000 transactions/s were offered. The two fastest runs committed about 13,000/s on average, with 1 to 3 branches, while over half of the begins were refused as overload. The machine's load average was 15 to 90.
- 455 faults of 23 kinds: 57 kills of one, two or all nodes, 21 SIGTERMs, 11 empty disks, pauses, full and one-way partitions, resets, packet loss, slow and stalled disks, database outages, bursts, and stalled, aborted and closed clients. Also 202 successful move commands and 2 added groups. The wipes of runs 1 and 5 did nothing because of a harness error, and are not counted.
- Requests: plain, deferred, keyed and hot-resource begins; concurrent, nested and duplicated calls; lost receipts; covered and deferred branches; reservations with amounts; validated reads; short timeouts; racing rollbacks.
- Configurations: 3 and 5 nodes, 3 and 5 replicas, TLS, `repair_delay` of 2 s, small segments and snapshots, low backlog and transaction limits, an outcome retention of 20 s.
- Leaders failed in overload, when votes are held for 1.5 s. The number of held votes at each failure was not measured.

### What held

CORE-1 to CORE-6 and CORE-11, KEY-1, READ-4 and HOT-3 at the coordinator, unique ids, the record counts of R10, and checkpoints. After each run every call had returned, and no lock or undo record remained, also with timeouts of 15 minutes.
`pass-deadlock-cycles`: 10,390 cycles of 2 to 16 waits for locks, reservations and reads had exactly one victim (CORE-13), half of them beside moves and pauses. There, 6 took over 1 s, and 31 further attempts had neither a victim nor a lock timeout.

**The checker can fail.** `check_history FILE --self-test` corrupts a history in 15 ways, and reported all. `'properties=sabotage=N'` ignores barriers (1), margins (2), read validation (3) or locks (4) in a live run, and each exited with 1.

### Not checked

- Time bounds (CORE-8 to CORE-10, CORE-15), because the machine was loaded. Pauses of begins over 2 s were seen beside the loss of a majority or a pause of the client; not every run's log was read for them.
- CORE-7 beyond the model's fence, CORE-12, CORE-14, and the window sizes of CORE-16.
- Network delay (the kernel has no `netem`), old disks, forced recovery, declarations and format version 3.

### Leads left

1. From the code: `DeferredTransaction.rollback()` reads `hasId()` twice, and the blocking `commit()` does not set `isCommitRequested`. A rollback from another thread could return normally for a commit. The window is very small.
2. `OutcomeCall` answers `EXPIRED` if its leader's node has not yet stored an added group's count. Only 2 groups were added.
3. 41 to 640 barriers remained after each run. Aborted clients (K52), unknown local commits and late duplicate batches in the model can explain them; they were not attributed.
4. Late copies of ordinary begins (find 01's cause) leave empty transactions, whose timeouts may make the status `unhealthy`.
5. Phase two of four resources paused for 2.6 s at one SIGTERM in overload (run 4), while their grants continued.

### Arguments of the runs

Run 7 also had `USES_TLS=1` and a heap of 1 GiB, run 8 a heap of 512 MiB (`NODE_OPTIONS`), and run 9 `RETENTION_MS=20000`. Quote the `properties=` and `config=` arguments. Run 3 exits with 1 because of find 01.

```
1: duration=90 rate=10000 settle=1.5
2: duration=100 rate=6000 settle=1 lanes=2 moves=2 seed=2 fault_s=2 faults=kill,term,pause,pause,flap,flap,isolate,one_way,link,client_link,client_subset,reset,reset,loss,pause_all,stall_disk,stall_client,abort_client,burst properties=resources=6 warm_rows=600
3: duration=90 rate=5000 settle=1.5 lanes=2 moves=1 add_groups=1 seed=3 fault_s=8 groups=3 faults=kill,kill_two,kill_all,term,pause,pause,flap,isolate,isolate,one_way,link,client_link,client_subset,reset,loss,pause_all,stall_disk,stall_client,burst,pause_client drain_s=25 properties=resources=6 warm_rows=1000 timeout_ms=900000 abandon_permille=0
4: duration=80 rate=30000 settle=3 seed=4 fault_s=2 faults=kill,kill,term,pause,pause,flap,isolate,one_way,link,reset,stall_disk,burst snapshot_bytes=8000000 properties=warm_percent=1 warm_rows=1000 read_percent=3 think_percent=0 short_percent=2 branches=3 threads=4 key_percent=10
5: duration=130 rate=6000 settle=.7 seed=5 lanes=2 fault_s=3 faults=kill,kill,kill,kill_all,kill_two,wipe,wipe,wipe,term,pause,pause,isolate,slow_disk,stall_disk,database snapshot_bytes=300000 config=[storage];min_segment_bytes=65536;max_segment_bytes=262144;min_log_bytes=1048576;max_log_bytes=8388608;snapshot_chunk_bytes=16384;
6: duration=110 rate=5000 settle=1 seed=6 lanes=2 fault_s=2 faults=kill,kill_all,wipe,wipe,wipe,wipe,pause,isolate,slow_disk,database snapshot_bytes=300000 config=[storage];min_segment_bytes=65536;max_segment_bytes=262144;min_log_bytes=1048576;max_log_bytes=8388608;snapshot_chunk_bytes=16384;
7: duration=110 rate=4000 settle=1.5 seed=7 lanes=2 fault_s=5 nodes=5 repair_delay=2s moves=1 add_groups=1 faults=kill,term,pause,pause,flap,isolate,isolate,one_way,link,link,client_link,client_subset,reset,loss,stall_disk,abort_client,close_client properties=resources=6 warm_rows=60 warm_percent=10 think_percent=1 think_ms=200 timeout_ms=3000 read_percent=35
8: duration=130 rate=8000 settle=1 seed=8 lanes=2 fault_s=3 nodes=5 replicas=5 groups=12 faults=kill,pause,pause,flap,isolate,isolate,one_way,link,client_link,reset,stall_disk,slow_disk,burst,burst,burst,stall_client,database,kill_two properties=resources=12 warm_rows=2000 branches=12 think_percent=1 clients=12 config=[coordinator];max_backlog_count=4000;max_open_transaction_count=1500;
9: duration=120 rate=6000 settle=2.5 seed=9 fault_s=8 moves=1 faults=kill,kill_all,kill_two,pause,flap,isolate,one_way,client_link,client_subset,pause_all,stall_disk,abort_client,wipe,database properties=resources=6 warm_rows=1000 config=[coordinator];outcome_retention="20s";
10: duration=120 rate=50000 settle=1.5 seed=10 fault_s=2 moves=1 faults=kill,pause,pause,flap,isolate,isolate,one_way,reset,stall_disk,client_subset snapshot_bytes=8000000 properties=warm_percent=2 warm_rows=1000 read_percent=5 think_percent=1 think_ms=1800 short_percent=3 branches=3 threads=4 key_percent=10 abort_percent=15
11: duration=110 rate=3000 settle=.7 lanes=2 seed=11 fault_s=2 moves=1 faults=reset,reset,reset,flap,flap,pause,kill,term,client_subset,one_way,database,stall_client snapshot_bytes=100000 properties=resources=6 warm_rows=200 warm_percent=25 read_percent=70 think_percent=8 think_ms=250 abort_percent=30 branches=2 timeout_ms=4000
```

## Clients and connectors (56d60d96)

Start each `run` from a checkout's root, as root. It exits with 0 if the promise holds, 1 if it is broken and 2 on a harness error; `--control` leaves the trigger out.
Every find failed at least twice, and its control passed. `lib/` is `record/lib` and `starter/lib`, plus semi-synchronous MySQL and PgBouncer. Finds 01 to 04 and 06 use one node.

| Find | Kind | What happens |
|---|---|---|
| 03 | Lost data | A pool's query timeout or `pg_cancel_backend` ends the commit's wait for PostgreSQL's synchronous standby. The branch votes, and a failover loses it. Both modes |
| 05 | Lost data, no fault | With the guide's Kotlin `runBlocking` form, sibling coroutines' orders join another order's transaction, return normally, and are undone (10 of 10) |
| 01 | Wrong answer, stored | With `jdbc:mysql://primary,standby`, a connection that is opened during a 2 s outage reads undone values from the lagging standby, and global transactions commit them |
| 02 | Wrong answer, stored | The same on a connection to the former primary after a switchover. Same cause as 01: queries never identify their server |
| 06 | Lost callbacks, parked | The store of actions inherits a session's `synchronous_commit = off` |
| 04 | Stall | A MySQL switchover takes about 1 s for each pooled connection: 38 s with 40, against the promised 2 s |

### What held

| Run | Counts | Result |
|---|---|---|
| `lib/run seed=1 moves=0 faults=fail_over_mysql,fail_over_mysql,kill_node,pause_instance,isolate_node`: undo mode, prepared mode and actions | 9,016 transactions, 15 faults, 95,525 assertions | No violation |
| `lib/run seed=2 moves=0 properties=uses_pgbouncer=true`, with kills and pauses of PgBouncer, terminated and cancelled backends, and faults of nodes, instances and databases | 4,764 transactions, 23 faults, 34,232 assertions | No violation. Three startups failed during faults |
| `lib/run seed=3 moves=0.3` with `switch_over_mysql` and `fail_over_mysql` | 5,865 transactions, 8 faults, 14 moves | 7 violations, all the known record/01: a caught error 1290 in prepared mode still commits |
| `replica-load`: a lagging MySQL replica, moves, node kills and pauses, a cut-off reader | 2 runs, 18,408 queries, 24 faults | No undone value. Its `--control` omits the wrapper, and reports 72 |
| `jetty-mybatis-kafka-load`: Jetty, MyBatis's `BATCH` executor, actions, keys and Kafka; PostgreSQL in undo mode, and MySQL in both modes | 2 runs, 2,578 commits, 5,156 records, 27 faults (4 of the broker) | No violation; the records are exact and in order |
| `pass-cancelled-semi-synchronous-wait`: MariaDB's `max_statement_time`, and MySQL's `KILL QUERY`, during the wait for the replica | 1 run each | The commit keeps waiting |
| 03 with `VARIANT=statement` (`setQueryTimeout`) and `VARIANT=server` (`statement_timeout`) | 1 run each | The commit keeps waiting |
| 04 with a two-host URL and a killed primary | 1 run | It continues in 0.1 s |

The Spring scripts need `online clients PATH/run --download` once.

### Untried leads

- 01 with pgJDBC's default `targetServerType=any`, and MariaDB's `sequential://`. 02 with a partitioned PostgreSQL primary, and in prepared mode.
- 03 with the store of actions, the TypeScript client, and DBCP's or Druid's default query timeout. `KILL QUERY` on MariaDB (`VARIANT=kill` of the passing script).
- 05 with a scoped sibling, which still sees the thread's `@Transactional` connection or entity manager. An unscoped, unconfined coroutine that `suspendCoroutine` resumes, which has no `DispatchedTaskKt.dispatch` frame.
- Once, under load, `SET GLOBAL super_read_only = ON` did not return in 90 s. It is probably MySQL's pending global lock against row-lock waiters, and was not isolated. The harness now retries it with a timeout of 1 s.
- Kotlin under faults, Jetty's asynchronous dispatches and its HTTP client, a Kafka cluster of several brokers, `@KafkaListener`, `quorate actions retry` and `skip`, and PgBouncer during a failover.

## Operator's tools at 56d60d96 (operator)

Start `run` or `run --control` from the root of a checkout. The scripts need root, `nft` and Python; 02 needs PostgreSQL, and 06 `tc`. Each makes its own network namespace, and takes one to two minutes.
`lib/` is a copy of `bugs/cluster/lib`, with partitions (`faults.py`), a load with its own checker (`transfers.py`) and `MemoryLoad`. The load average was 20 to 80, so only 06 judges a time bound, against a control at the same load.
The counts include one exploratory version of the script for 01 to 04, 06 and 07. Every control passed (one run each, two for 06).

| Find | Kind | Promise | Trigger | Result | Failed runs |
|---|---|---|---|---|---|
| 01 | Lost data | BRIEF-1, ELASTIC-3 | A recovery of the source loses a move that no database saw; the move is repeated | A later transaction's undo is dropped; status `healthy` | 4 of 4 |
| 02 | Lost data | OPS-11 | A recovery of the target loses a move; the move is repeated | An instance on the replaced database commits, and the right one is refused | 3 of 3 |
| 03 | Wrong answer to the operator | OPS-7, rule for backups | A partition stalls a move | `healthy`, no locks and no resource, beside a pending undo | 3 of 3 |
| 07 | Availability | BRIEF-6, OPS-7 | A machine returns after its replacement with the same id | Endless membership changes; one more node down stops groups | 3 of 3 |
| 06 | Availability (lead 7b) | ELASTIC-3, CORE-8 | A large move on links of 100 Mbit/s | Elections in all groups; unrelated transactions take 3 s | 3 of 3 |
| 05 | Broken promise (lead 9) | ELASTIC-1 | `node rebalance` meets a resource over 8 MiB | A group keeps one replica | 2 of 2 |
| 04 | Resource use (lead 7a) | No retry flood | A partition stalls a move with open transactions | 16 to 36 MB/s of log on each idle replica | 3 of 3 |

01 to 05 were leads from reading in `bugs/cluster/SUMMARY.md` or `LEADS.md`, and 06 too; 07 is new.

### What held

| Run | Extent | Result |
|---|---|---|
| `bugs/record/lib/run` on 5 and 6 nodes with `repair_delay` of 2 to 3 s, three runs; two with added splits and concurrent `node rebalance`, `repair` and `groups add` commands, many of them killed | 22,787 transactions; 74 faults, mostly partitions; 65 moves; 91 repair moves; 2 node replacements; 256,027 assertions | No violation; `healthy` at the end |
| `pass-authority-rotation`: the five steps, then renewal and revocation of a node's certificate | 2,245 transfers with an action; 26 partitions | No violation |
| `pass-upgrade-under-partitions` (`PREVIOUS_CHECKOUT` is a build of `c1cdaecb^`): active instances and actions of 0.3, one cut off during the switch | 2,768 transfers; 35 partitions | No violation; the old instance committed nothing afterwards |
| The same, first run | 3,244 transfers; 46 partitions | Ledgers and actions agreed. 16 queries returned undone values, but the checker then included the queries of 0.3, which are provisional, and did not record the release. The second run checked only 0.4, and had none in 1,958 |
| `pass-large-snapshots-on-slow-disks`: each node wiped in turn, with 6 kills, at 8 MB/s and 20 ms for each sync | 136,649 transactions; 114,000 pending commands; snapshots of only 13 MB | No violation; 621 sampled keys still duplicates |
| Two processes with one node id (07), with kills and splits | 1,813 transfers | No wrong outcome |
| A move after a spike of 100,000 open transactions has drained | 1 | Accepted |

Backup and restore of all nodes were only read, not run again.

### Untried leads

- A recovery of a former owner (the source, or the middle of two moves) acknowledges outcomes that it should redirect (`GroupState.applyDeliveries`). A transaction that spans the move, and whose home and owner are healthy, then loses its undo to the sweep's `NOT_MEMBER`.
- `recover resolve` takes the pending records of a frozen resource for orphans (see 03).
- `node rebalance` moves resources into a group with one replica before it adds replicas (seen in the control of 05). A disk loss in that interval was not tried.
- A repeated move also drops the declarations (see 02).
- A firewall that rejects, or a majority that is still replaying its log, looks stopped to `recover groups` (`RecoveryEvidence.addFailure`).
- The gateway reads its own `[tls]` files only at its start; the manual does not say so.
- Snapshots of hundreds of MB; find 04 on a slow disk; rotation with an intermediate authority.

## Retest of reads and reservations
Found on cc6d2556, rerun on 89627136. Three nodes over loopback, no faults, load average 90 to 190. Load counts are single runs of 6 s. The scripts use bugs/counters/lib.

| Find | Kind | 0.4 | On 89627136 |
|---|---|---|---|
| 01 `NEW 0` if the later branch updates the row in its second statement | Wrong answer | Has it | Exit 0 |
| 02 A credit without the same transaction's later debit | Wrong answer | Has it | Exit 0 |
| 03 Read a product, then debit it: 40001 | Regression | Passes | Exit 0; a variant remains |
| 04 Update through a view refused | Regression | Passes | Not rerun; no fix had landed |
| 05 REPEATABLE READ fails after a later checkout | Regression | Passes | Exit 0; variants remain |
| 06 A 0.4 client's range query starves on 0.5 nodes | Regression in the upgrade | Passes, with intermediate rows | Not rerun; no fix had landed |
| 07 Buyers of the last units deadlock with `sold = sold + 1` | Needless 40001 | Has it, except with `0 < quantity` | Not rerun; no fix had landed |

### Still 40001 on 89627136, and not on 0.4
Run `lib/run-scenario "postgresql mariadb" lib/Differential.java lib/cases-1.txt`, with absolute paths.
- `read-cart-*`: read two products, another checkout begins, debits each in its own branch and commits, then write.
- `unrelated-commit-between-two-keyed-reads` and `commit-between-read-and-scan` on MariaDB: two queries with different keys, or with equal keys in a global transaction. Under load, `stock-page` fails 107 of 133 times.
- In both, the writer began after the snapshot, and the history does not know that.

### What held
- `lib/BranchFuzz.java`: 16 queries between the branches of generated writers. 28 mismatches in 844 rounds before the fix, 0 in 807 after it (PostgreSQL, MariaDB, SQLite). `LaterQueryFuzz.java`: 0 in 358, also on MySQL; it ignores a 40001 of its two-query mode.
- `lib/SoldOut.java`: no false shortage, lost amount or broken bound in 131 bursts with rollbacks, exclusive writes and guarded credits. That includes a 0.5 client on 0.4 nodes, and format version 4.
- `lib/cases-2.txt`: 11 forms of guards beside an undone addition. `cases-4.txt`: cycles of reads and writes end at once.
- A 0.5 client on 0.4 nodes stays live under load, and returns intermediate rows, as the upgrade notes say.

### Changed tests (read, not run)
- `BusyTableReadTest`: `repeatableReadKeepsItsSnapshotAfterAnUndoneInsert` and `lastQueryOfARepeatableReadNeedsNoPermit` are gone. No replacement covers the last query without a permit. The export lost its 1 s timeout, which a pause needs.
- `ReplayedOverwriteTest` is provisional as a whole, and so is the read in `LockWaitTest`, so they no longer cover the default mode. It differs: in `cases-4.txt`, `read-then-waiting-query-then-write` overwrites a concurrent committed update, where 0.4 failed with 40001. A bare database permits that too, so it is no find.
- `ReservationTest.saveDoesNotRestoreUndoneCredit` and the others that opt in follow from the change. `CombinedDebitTest` keeps its assertions, with a group timeout of 5 minutes. `FailedDebitTest` (e204f255) accepts both orders and checks the sum.

### Untried
Leader changes and restarts during a pause or between branches; replicas; streams; Spring and Hibernate; skipped versions in upserts and MERGE (read only); 0.4 and 0.5 clients on one table at once; `hasReadTableRow` with a MyISAM or MEMORY table, which takes no snapshot; shared failures whose predicate uses a session variable or row security. An INSERT below a column's lower bound is accepted, as on 0.4; I did not check whether that is promised.

## core-fixes (core, main at 26c115e3, load averages of 40 to 185)

### Finds
| Find | Severity | In 0.4 |
|---|---|---|
| 01: with 60 ms commits and 40% rollbacks, `BACKLOG_FULL` refuses steady load although phase two keeps up (3 of 3 runs) | Medium | No |
| 02: with Tomcat's pool at its defaults, 2 s of a read-only database disable the service (2 of 2) | Low | Yes, but its phase two drained |
| 03: stop, move, retire, start gives `WRONG_DATABASE`; `rebind` repairs it (2 of 2) | Low | No |

No run showed a lost commit or undo, two lock holders, or a resource that no command repairs.

### Second reading of phasetwo (d)
- `UndoKnownIssueTest`: stricter.
- `HistoryAnalysis`: as strict within the measured interval. It no longer reveals the refusals of a cold start.
- `PhaseTwoTest`: looser in total (2,400 deliveries instead of 1,500), which the fix intends. Retries keep the bound. Accepted.
- `ActionIsolationTest.hungCallbacks...`: weaker. It allows 60 s instead of 1 s, which exceeds the callback lease of 30 s; use about 10 s. Slow first attempts in the store's query have no test now.

### What held (single runs)
| Script | Content |
|---|---|
| `ownership/run there-and-back`, `chain`, `stopped` | A restore that loses one or two moves, then `resources move`: one owner, exclusion and undo. With no running instance, the first `move` exits with 0 and repairs nothing; the refusal at startup says to repeat it, which works |
| `ownership/run mixed` | Nodes and clients of 0.4 and main, a move with a held lock at each upgrade step, a forced recovery, a transaction across the switch to 5. Its first run failed by a race in my script (it read the expected value before an undo), which I fixed |
| `pools/run` (prints only) | HikariCP, Druid and DBCP recover from a read-only period and a restart, as in 0.4. Cost: 8 s read-only made HikariCP and Druid open 154 and 202 connections (0.4: 11 and 4) |
| `pass-read-only-restart/run` | Queries continue on a read-only primary that restarts |
| `conservation/run mariadb hot`, `postgresql backlog` | Reservable rows with text keys, two instances, killed nodes; on PostgreSQL also a 40 s outage of phase two and moves. Exact sums, and fewer failures or a faster drain than 0.4 |
| `moves-while-limited/run` | Nine moves and a node kill while admission limits: 149,101 commits, exact sum, nothing left open |
| `pass-burst-of-large-undos/run` | 300 undos of 2,000 rows delay no commit. They never started the limit |

`conservation/run postgresql hot --opposite` is inconclusive: the application deadlocks with itself in both releases.

### Not tried
- Business keys, outcome retention and the node's memory budget, the undo's heap limit, and cancelled standby waits: only read. Switchovers, prepared mode and actions: not run.
- Lead: a long backlog of expensive undos may limit cheap commits to about twice the undo rate, since `DrainController` counts all transactions alike.
- Lead: with a retention shorter than an undecided transaction's age, `dropOutcomes` may scan all transactions at every call.
- Lead: `WideRows` refuses updates of about heap/10 of wide rows, even if only a small column changes; the changelog names only the size of records.

## spring, on main 5022ab40

### Finds
| Find | Effect | 0.4 |
|---|---|---|
| 01 | A null record component, `formatted` argument or `Objects.toString(x, default)` silently removes the key: three debits | passes: REGRESSION |
| 02 | Successful Reactor and RxJava tasks on an `ExecutorService` bean roll back | passes: REGRESSION |
| 03 | `supplyAsync(...).completeOnTimeout(...)` commits task and fallback | fails too |
| 04 | Reactor's `timeout` over a scheduler task or `zip` commits both | fails too |
| 05 | `ExecutorCompletionService` failure, and `isDone` polling, commit both | fails too |
| 06 | `completeAsync` on a future argument never reaches the caller | passes: REGRESSION (minor) |

### What ran (PostgreSQL, one node, no faults)
- `lib/run-all-cases`: Boot 4.2.1 and 3.5.16 on main, and Boot 4.2.1 on 0.4; undo mode. Held: Guava (`withTimeout`, `SimpleTimeLimiter`, `transformAsync`, `whenAllSucceed`), Failsafe on an `ExecutorService`, timed `invokeAll` and `invokeAny`, `orTimeout`.
- `lib/events/run`: 13 event cases with JPA and open-in-view, each with a commit and a rollback, in both modes, with Hikari's auto-commit on and off. No lost or phantom event. In prepared mode with auto-commit off, four cases with a query outside a local transaction are refused; 0.4 refuses them too.

### Second reading
- `ExecutorMatrixTest.listSubmitters`: required by point 1; it hides no bug. The remaining unawaited entry, "@Async with a Future", pins the commit of an unawaited future. guides/spring.md says that this rolls back, and that exemption causes find 05 (b).
- `GrpcPropagationTest`: required. The waiting is still tested, and the future stub has a new rollback test.
- `SharedResultTest`: required by the K4 refusal. It shows that 0.4's documented `supplyAsync(() -> orders.placeOrder(order))` now fails; upgrade step 3 covers that.
- guarantees.md: its two Spring changes (common pool, future argument) only reduce caveats. It lacks the caveat of the unseen timeout with a fallback.
- READ-6 per request: not tested, and I did not read that change.

### Arguments that no fix exists (by reasoning, nothing built)
- Timed `get`: partly refuted. `ThreadPoolTaskExecutor.submit` belongs to a bean that the starter already post-processes, so a subclass proxy can return an `ObservedFutureTask`, as for an `ExecutorService`. Finds 03, 04 and 05 (a) leave evidence that the starter can see. For a timed `get` of `supplyAsync`, I have no practical counterexample.
- K4: it holds for shared pools. It is too broad for a thread per task (`new Thread`, virtual threads): the journal's own K11 prototype shows that an `InheritableThreadLocal` marks those. A refusal while the creating transaction is undecided could wrongly refuse a pool thread that was started in it.
- K8: not refuted.

### Untried
gRPC, Feign, Kotlin, Kafka, MySQL, overload statuses, retries after an unknown outcome, the relay under faults. From the code: a key that calls a method of your own named `hash`, such as a SHA-256 helper, now stops the startup; an empty `@RequestHeader(defaultValue = "")` operand now removes a key that 0.4 enforced, which the changelog has but the upgrade steps lack.

## prepared, at c8d20eda
Start each `run` from a checkout's root. The Java ones need Hibernate 6.6.53 in the Maven cache. Sources are in `lib/`.

### Finds (each seen at least twice; each control passes)
| Find | Effect | 0.4 |
|---|---|---|
| 01 Node: SET LOCAL on the pool is dropped | Silent write to the wrong schema or tenant | passes |
| 02 Node: deferred trigger loses settings and role | Silent wrong row | role wrong, setting right |
| 03 Node: three forms roll back, no upgrade step | Failure | passes |
| 04 An unrelated query disables LostUpdateCheck (Hibernate; PostgreSQL, MySQL) | Lost update | has no check (K5) |
| 05 A lone transaction gets 40001 (PostgreSQL, MySQL) | Failure on every retry | passes |

### What held
- `failover-load/run`, twice: SDK (overlapping local transactions, savepoints) and a Java participant, SIGKILL of PostgreSQL, promotion of a synchronous standby behind one address. 562 transactions, 410 commits, no mismatch, no prepared transaction left; 100 more commits within 2.9 s.
- No false 40001 with 18 PostgreSQL and 13 MySQL column types and values, after eight executions of the query (`CASE_NAMES=checkColumnTypes`).
- Hibernate's @GeneratedValue after a write, on PostgreSQL.

### Second reading (by reading; I did not run these tests)
| Test | Verdict |
|---|---|
| failedAutocommitStatementHasNoEffect -> FailureConformanceTest | As strict |
| rollbackOfLockingReadKeepsOtherLocalTransactions | As strict |
| secondLocalTransactionOfSameThreadIsRefused | As strict |
| rollbackToSavepointOfEndedLocalTransactionFailsTransaction | As strict |
| localRollbackCoversUpdatableResultSet | WEAKER than needed: it no longer shows that a committed updateRow is kept. Add a case that commits, and expects 1, 20 |
| eventsFollowOutcomeAndSavepoints | As strict as the change permits |
| localCommitOfAbortedTransactionFails | As strict |
| driverApiFollowsLocalTransactions | As strict, with localRollbackOfCopyRollsBack (which could also assert that row 3 is absent) |
| PreparedModeTest | Stricter |
| TypeScript "local transactions become savepoints" | As strict, with the conformance scenarios |
| TypeScript "a rollback to a savepoint does not undo..." | As strict. It now ends by the 2 s timeout; the conformance test of the concurrent write covers the original case |
| deployment.ts | Set-up only |
| adapted/gateway/load-check | As strict as the change permits; same checker. No local ROLLBACK after a write runs under faults any more |
| CombinedDebitTest | As strict: no assertion changed, and followerLeavesAStalledLeader covers the timeout |
| FailedDebitTest.refundDoesNotQueue... | Acceptable: exact conservation, and the wait that tests the queue is unchanged. It admits one more outcome, for a cause that nobody has reproduced |
| ReadReplicaTest | Stricter |
| TableLocks | Adds the new mark only |

### Untried leads
- Session state that leaks into the pool was only read, not run: SET inside a view or trigger, and a successful branch whose SET is never reset (prepared.md can be read as closing that connection; `closeSession` reuses it).
- Hibernate's table ids on MySQL WITHOUT the starter, after a write: probably refused as a second local transaction, where "commit it first" is impossible.
- BranchLimit: a pool of 3 admits one branch; nested calls between two services with small pools.
- LockWaitMonitor with a bulk update that has many short waits; HiddenEvents; the gateway's ServiceProbe and keyed begins; held responses.
- A failover of MySQL, or with a former primary that still runs; JPA through the Spring starter.

## upgrade: main at c8d20eda against release 0.4 (56d60d96)

The output of every run is in `output/`. The load average was 70 to 165.

### Finds
| Find | Effect | 0.4 |
|---|---|---|
| 04-lock-after-local-rollback-loses-write | A lost write: 70 instead of 1,070 | Also |
| 01-report-keeps-migration-fence | Global writes fail until an operator acts | No |
| 02-nullable-column-after-parks-undo | A parked undo, also with mixed releases | No |
| 03-concurrent-index-fails-in-transaction | A migration fails with 25001 | No |

### Rolling upgrade (two runs; the databases agreed with the responses in both)
- At the documented 100/s it MISSED its bounds: 17,219 of 17,775 committed, and the longest gap was 5.5 s. My other tests ran at the same time. 534 failures came in the first two steps (the listed ones are
  503 overload, with only 0.4 running). 22 came in `instances`: `ResourceAccessException` in initiators of both releases within 0.3 s, 8 s after a cold 0.5 instance got its first request. I did not establish their cause.
- At 30/s it passed: 2,751 of 2,751. That is a lower load, and does not replace a pass at 100/s on a quiet machine.

### What held
- `pass-mixed-undo`, format version 4, PostgreSQL, MariaDB and SQLite: each release undoes the other's records exactly (only locks, updates, deletes, enums, no key, debits, credits).
- `probes/run stale`, 20 cases: a writer with a cached definition after a reorder, a drop, a replacement or an enum change; no false conflict.
- `probes/run marks` and `lock`: lock records for joins, FOR SHARE, savepoints, views, partitions, triggers, other schemas, SKIP LOCKED; a lock taken during `quorate migrate`.
  An unlogged table had no record. The case `readonly` is not applicable: MariaDB refuses the query.
- `probes/run ddl`: about 45 ordinary statements through the wrapper. The failures on MariaDB and MySQL are the server's (DROP PROCEDURE under LOCK TABLES) and the driver's
  (SET NAMES latin1, which closed the connection, so that MariaDB ran none of the last six).

### Only read, not run
- New log and snapshot fields (ranges, the vote's resource, the limit of ended branches) and the addition marks depend on version 5. The rolling check returned one node to 0.4, with no forced snapshot.
- Business keys: beside the noted `Optional` change, an empty header, or a record or list with a null component, had a key in 0.4 and has none now, so a retry across the deployment is not recognized.
- The stored format of events shows no change in `OutboxTables`.

### Untried leads
- A lock record is no KEY_CHANGE hazard, but exempts its transaction's later branches from the table's key, now also across calls. A delete could commit between a seed INSERT's check and its execution.
- Until all instances run 0.5, a 0.4 instance's locks have no record, so capture/01 remains for them. upgrades.md does not list that.
- Events and business keys with both releases running; mixed reads of undecided credits; the changed lock keys of arrays; prepared mode; MySQL with mixed releases.
- Flyway's COPY, Liquibase and PgBouncer; a cast of `unwrap(PGConnection.class)` to `PgConnection` now meets a proxy.
- The DDL guard takes `ALTER TYPE ... ADD VALUE 'renamed'` for a rename.
