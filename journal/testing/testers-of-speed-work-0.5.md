# What the testers of the speed work ran

Three models that wrote none of the code tested commits afa8ee43 to 82029cb1: the speed work, and the fixes that were made beside it. These are their reports. The machine's load average was 70 to 335, so they verified no time bound and did not reach the peak load.
The fixed finds have files in `journal/bugs`. The scripts that the reports name are not in the repository.

## The core

No run showed a lost commit, a partial outcome, two lock holders or a wrong answer.
The load average was 70 to 335 throughout, so **no time bound was verified** and peak load was not reached: up to 25,000/s were offered, and the best run averaged 4,571 commits/s. No baseline run was made.
Scripts and outputs are in `protocol-2` (the first line of `outputs/h*`, `u*` and `b*.out` has the arguments).

### Find

**01 (test kit; fixed by 82029cb1).** `FaultyNetwork.TrafficFilter.runOnEventLoop` queued itself on the previous loop of a deregistered channel, so `GroupLoop.moveToAssignedThread` never returned.
It stalled 2 of 3 benchmark runs (b1, b3; thread dumps and JFR), which I ended without a safety check. After the fix, both workloads (b4, b5) and b6 finished.
Earlier benchmark figures with injected network faults can contain this stall.

### Histories

`lib/run` is the core tester's recorder and independent checker, with new faults and mixed releases. Its databases are in-memory models, and SIGKILL loses unsynced writes.
In total: 3,038,510 transactions, 2,304,967 commits, no violation.

| Run | Setup | Offered/s | Commits | Faults |
|---|---|---|---|---|
| h1 | 3 nodes | 12,000 | 265,207 | 16, with 3 power losses of all nodes during stalled syncs; 15 moves |
| h2 | 5 nodes, 3 replicas, repair after 2 s | 5,000 | 232,031 | 26, with 2 rebalances; 19 moves; 1 added group. Exit 1: see lead 1 |
| h3 | The same | 4,000 | 203,216 | 120 short pauses; 7 moves; 3 added groups |
| h4 | 5 replicas, overlapping faults | 5,000 | 33,895 | 17, with a wipe and 2 power losses; 8 moves |
| h5 | 3 nodes | 2,500 | 221,688 | 8 `single_copy_loss` |
| h6 | 3 nodes | 15,000 | 129,736 | 16, with 3 `single_copy_loss`; 13 moves |
| u1 | 0.4 to main, switch, then 0.4 on empty disks | 5,000 | 579,166 | Release swaps, pauses, one-way partitions, resets; 51 moves |
| u2 | 0.4 to main; a node is wiped during the switch | 5,000 | 336,823 | The same, and 4 kills; 30 moves |
| u3 | Client of 0.4, nodes swap releases, no switch | 4,000 | 150,254 | 13, with 7 swaps and a wipe; 17 moves |
| u4 | 0.4 to main; a node is killed during the switch | 3,000 | 152,951 | 22; 16 moves |

`single_copy_loss` aims at the early acceptance: a one-way partition and a stalled sync leave a home entry on one disk, and the other two nodes then form the majority. I did not confirm with a broken build that it detects a missing commit condition.
`pass-deadlock-cycles` beside moves and pauses exited with 0: 3,575 cycles had one victim (16 after over 1 s), and 20 attempts formed no cycle.

### Benchmark with `--audit`

`lib/generate_workload.py` has concurrent calls, timeouts of 40 ms and three opposite lock orders on 108 hot rows. All four finished runs had 0 safety violations.

| Run | Setup | Offered/s | Committed/s | Faults | Other result |
|---|---|---|---|---|---|
| b2 | memory | 20,000 | 2,871 | 12; 20 moves | Passed |
| b4 | memory | 25,000 | 4,571 | 12 | Longest begin 4,011 ms |
| b5 | SQLite, TLS | 6,000 | 2,121 | 13; 31 moves | Longest begin 3,193 ms |
| b6 | memory, 6 nodes, 1 ms link, load average up to 335 | 12,000 | 243 | 12 | Longest begin 5,998 ms. `add_groups` was refused and `machine_loss` was not repaired in time, both while other nodes were down |

### `verification/rolling-upgrade` at 100/s

Exit 1. The databases agreed with all responses, but only 25,985 of 29,697 checkouts committed. The step with release 0.4 alone already failed (166 of 291); the new instances logged overloaded pools. **Repeat it on a quiet machine.**

### Leads

1. In h2, node 1 exited once without an error. Its log equals that of a SIGTERM (a hand-over of both groups, then closed connections), which my harness did not send. The exit code was not recorded. It did not recur in h3 or later.
2. `upgrades.md` says that 0.4 on an empty disk exits after the switch. Node 3 did (2 of 2). Node 1 stayed RECOVERING for 25 s and logged "upgrade it" (1 of 1), probably because the lowest id sends only on its own connections, which are refused. It did not vote.
3. In b3, with one thread blocked by find 01, the node remained leader of two groups for over 90 s without answering clients. Only the test kit triggered that.
4. From the code: 0.4 does not regard a `ToLeader` message of 1 MiB as bulk, so it can adopt a 0.5 node's bulk connection as its main one during a large move. Not run.

### Not tested

The warm-up and the leader placement had no test of their own, and the pacer ran with a network delay only in b6. Old disks, forced recovery, `node add` and `remove`, and `verification/black-box-check` were not run.

## The JDBC wrapper

Scripts are in `wrapper-2`. Run `NN-name/run [--control]` from a built checkout, in a namespace: exit 1 means broken. Every control passed.

### 00 The benchmark's violations after a service crash: no loss

| Run | Violations | Pending undo records | After a restart: records, orders = wallet debits, wrong listed rows |
|---|---|---|---|
| main, SIGKILL | 1,408 | 706 | 0, 5,250, 0 of 21 |
| main, SIGABRT | 1,654 | 745 | 0, 4,496, 0 of 20 |
| baseline, SIGKILL | 3,991 | 1,787 | 0, 1,410, 0 of 21 |
| baseline, SIGABRT | 3,154 | 1,592 | 0, 3,964, 0 of 20 |

The one service process holds all instances, and the benchmark does not restart it, so it checks databases whose phase two is pending. `restart` starts the retained nodes and one instance per database.
I checked the totals and the rows that the report lists, not every row; the original run's output is gone. Fix: `Benchmark.checkRun` restarts the process, or reports "not checked".

### Finds, worst first

1. **A local rollback commits a write** (`01`). A branch runs `SELECT ... FOR UPDATE`, then `SELECT f()` of a `declareFunctionSafe` function that writes an excluded table, then `rollback()`. The write stays, on PostgreSQL and MariaDB.
   Broken cases of 3: release 0.4 none, baseline 2, main 3 (6630609b adds the one after `GET_LOCK`). The declaration waives the global undo, but 0.4 and the bare driver honor the local rollback.
   Cause: `LocalTransaction.commitLockRecord` takes a READ step for pure, and commits. Fix: retain only pure queries and locking reads; without a log, keep a side-effect flag and really roll back.
2. **`lastval()` returns an event's number** (`03`; fd0c61dc is incomplete, the baseline has it too). Insert (id 501), event, commit, insert into a table without a sequence, `lastval()`: 1 is stored.
   Cause: `LastGeneratedKey.recordStatement` clears `hasEventValue` after any INSERT. Fix: refuse while `lastval()` equals the `currval` of the outbox's sequence.
3. **A lock-only local transaction fails the global one, without any conflict** (`02`; regression of 6630609b, the baseline and 0.4 commit).
   PostgreSQL: advisory lock and unlock around `FOR UPDATE`, or `setSchema` after a query, then `rollback()`, which returns normally; the next write gets TRANSACTION_CLOSED.
   MariaDB: `setReadOnly`, `GET_LOCK`, `LOCK IN SHARE MODE`, `commit()` gives 40001. The code chooses these refusals (`checkReplayable`, `suspendForReplay`), but a retry repeats them.
   Fix: roll back, lock the same rows again, compare their images, and commit the record; at least name the cause.
4. **One event slows all later SQLite writes** (`04`; regression of fd0c61dc). It needs a further statement on the event's connection. CPU for 1,200 writes: 21.8 and 14.9 s, against 6.9 and 2.2 s without the event (baseline with it: 5.0 and 3.2 s); for 400, 9.7 against 1.8 s.
   Cause (from the code, not profiled): `temp.quorate_rowid` stays on that connection, so its `SqliteSchemaVersion` differs and the catalog is reloaded whenever connections alternate. Fix: exclude that table from the version query.

### What held (`lib/`)

- `SqliteDifferential`: 49 cases in both autocommit modes; every undo exact, and the output equals the baseline's.
- `run-mixed-undo`: 40 SQLite write and DDL cases; main equals the baseline, and main with 0.4 in either direction equals 0.4 alone.
- `run-mixed-load`: instances of 0.4 and main on `numeric[]`, NOCASE and case-insensitive keys, with one of each killed; sums exact on all three databases.
- `bench --audit`, 8 or 9 kills and pauses: 0 violations in three SQLite runs (one `--reservable`), one PostgreSQL and one MariaDB run. Only 200 to 1,200 offered/s, and at most 26% committed: **peak load was not tested**.
- SQLite restores under a running instance are refused after a commit, a rollback and a conflict. A full disk, UTF-16, second-schema queries and `finds/reads/07` hold. xmin: 4 cases undone exactly, 2 (rewritten rows) stay pending.
- `ReadLoad` (REPEATABLE READ beside two-branch writers): no undone or partial result. Page and sum reports failing with 40001, baseline then main: PostgreSQL 14/36, 3/37; MariaDB 29/77, 2/43; **SQLite 55/148, 46/154**.

### Leads

- The predicted reads seem not to help SQLite (above; one run).
- Harness: with `lib/faults.toml` on PostgreSQL and MariaDB, the killed database was never restarted, and `bench` ended with "Connection refused", without a report or the fault's error. Those two runs prove nothing. `faultInstances` has no `finally`. That fault alone passes on MariaDB.
- xmin: a phase-two transaction that reinserts an equal row and also rewrites this transaction's undo record could give both one xmin. Not tried.
- Not tried: MySQL, PgBouncer, a concurrent first claim of a second schema, restores of the server databases, attached SQLite databases with foreign keys, the client's `TimeoutProbe` and `WaitSampler`.

### Second reading (diffs read, tests not run)

These prove less:
- `BusyTableReadTest` against 56d60d96. `repeatableReadKeepsItsSnapshotAfterAnUndoneInsert` now asserts that the first report **fails** with 40001, where 0.4 answered; only the second succeeds.
  `lastQueryOfARepeatableReadNeedsNoPermit` has a committing writer instead of an undone one, so an undone write with exhausted permits is no longer covered (its order of joins is stricter). The export test is stricter.
- `FramePacingTest`. The bound of an implied vote rose from 3 to 13 ms, and its idle gap from 10 to 20 ms. `requestDoesNotWaitForADistantReply` replaced `addQueueDelay(21)` by 0.25 ms more each way, which is another case.
- `LoopAssignmentTest`. It dropped "one service's databases get different loops", and now measures with the code's own `estimatePeakCost`, so a wrong estimate passes.

The other modified tests add cases, remove `@ExpectedToFail`, or follow a changed signature or a lower count.

## Spring Boot and futures

Scripts: `spring-2/NN-name/run`, from a checkout, inside `isolated`; exit 1 shows the bug. Set `STARTER_CACHE` for a read-only checkout.
Setup: `quorate dev` with one node, PostgreSQL, two Boot 4.2.1 services, undo mode, no faults, load average 50 to 145.
The symptoms were observed. The causes come from reading the code, and no proposed fix was built.
Finds 01 to 09 repeated, across requests or runs. 01 to 05 and 08 also show on Boot 3.5.16 (a subset of their cases); 07 does not; 06 and 09 were not run there.

### Finds, worst first

**05 A timed-out write and its fallback both commit.** Baseline fails too, so the fix is incomplete. The manual's table of missed timeouts lacks (a) and (b).
- (a) `debit.thenApply(..).get(300 ms)` times out, the fallback writes with JDBC: 9 of 150 (`run-load`), and 8 of 8 if the stage takes 20 ms. Without a stage: 0 of 150.
  Cause: `TimeoutProbe.findWait` ignores `isInOwnWait`, so the reply to Quorate's own request counts as the delivery. Fix: exclude own waits, also the untimed ones of `FutureWaits`.
- (b) After that timeout the caller joins another task that has a stage: 8 of 8; 0 of 8 if that task has no stage. The same after a timeout of `allOf(debit, lookup)`.
  Cause: `deliveryCount` is shared by all tasks that saw the expired wait. Fix: find which future was awaited; sampling cannot, and a stricter rule worsens 04.

**09 An executor subclass that overrides `submit` (REGRESSION; baseline and 0.4 pass).** Inside a transaction:
- An override of `submit(Runnable)` is bypassed, so its tenant thread-local is null, and the request answers 200.
- If the wrapper of `submit(Callable)` throws before `task.call()`, `get()` hangs (no response after 40 s; the transaction's timeout is 30 s).
- A retrying wrapper never sees the exception.
Cause: `FutureObservingExecutors` passes its own future as the task and discards the executor's. Fix: proceed with the original call and wrap the returned future, or skip subclasses that override `submit`.
Minor: a `SimpleAsyncTaskExecutor` bean now logs CGLIB warnings about final methods at startup.

**03 `anyOf` counts as a timeout (REGRESSION; baseline and 0.4 pass).** `anyOf(debit, lookup).join(); allOf(debit, lookup, slower).join()` rolls back 8 of 8, as does an `anyOf` loop over `WebClient.toFuture()`. Nothing times out.
Cause: `anyOf` cleans the stacks of its other sources, which removes the probe's markers. Fix: lost markers count only together with a sampled wait that expired.

**04 An awaited, delivered write rolls back (REGRESSION; baseline passes all, 0.4 the four cases run there).**
- Polling `get(30 ms)` on `debit.thenApplyAsync`: 8 of 8; on `thenCompose`: 7 of 8.
- `run-load`, two runs: polling a stage with a JDBC heartbeat, 16 and 30 of 150; polling `allOf(debit, lookup)` with a pause of 10 ms, 42 and 42 of 150. The manual allows polling.
- An unrelated lookup times out, then `allOf(debit.orTimeout(10 s), price).join()` at once: 8 of 8. With local writes, or a sleep, before `debit.join()`: 6 and 8 of 8 (the latter is documented for `toFuture`).
- `Flux.toStream()`, `findFirst()`, close: 8 of 8 (`ChainWork`, `expectsAllValues`).
Cause: delivery is judged once, at the completion, by whether it wakes the caller. Fix: let a later wait that returns normally clear INDIRECT, or limit the probe to futures without stages and document the rest.

**01 `sendError` in a committed transaction drops its headers (REGRESSION; baseline and 0.4 pass).** `Retry-After`, cookies, and all of Spring Security's headers are lost (the last on baseline only compared, not 0.4). A flush followed by a rollback loses Security's headers too.
Cause: `sendError` is not deferred, so the container ignores later headers. Fix: defer it, or apply the changes first.

**02 Lost cookies (REGRESSION; baseline and 0.4 pass).** `setHeader("Set-Cookie", ..)` followed by `getSession()` loses JSESSIONID. `addCookie`, `getHeader("Set-Cookie")`, `setHeader` sends `null; SameSite=Strict`.
Cause: the deferred set replaces values that the container added later; deferred cookies have no text. Fix: replace only the values present at the call, and format cookies for the getters.

**08 An invalid cookie value commits and answers 200 with an empty body (REGRESSION).** Baseline and 0.4 roll back with 500. If the body precedes the cookie, the order commits without the cookie.
Cause: the container's exception escapes `applyCommittedChanges` in `sendOutput`. Fix: validate at the call, and catch for each change.

**06 `key = "'checkout/' + #order"` fails with 500 if `couponId` or `phoneNumber` is null (deliberate REGRESSION).** Baseline and 0.4 commit. It shows only at run time. The guide has it; a grep of CHANGELOG.md and upgrades.md at afa8ee43 found no entry.
Fix: refuse only if the record has no other identifier with a value.

**07 `RequestDispatcher.forward` in a transaction commits, and sends `Content-Length: 2` without a body,** so the client hangs. Baseline and 0.4 too; on main the cookie is lost as well. Passes without a transaction, and on Boot 3.5.16.
Probable cause: the container suspends the response after the forward. Fix: refuse it, or send the deferred body on the unwrapped response.

**10 A callback that only reads an entity fails the commit (deliberate REGRESSION, documented in scopes.md; one run, 8 of 8; baseline passes).** The transaction loads an entity, completes its own future whose stage looks it up, and then changes it.
Cause: `StageLoadVerifier` blames each later change on the stage. Fix: compare the entity at the stage's end, or ignore one that the session had loaded before.

### What held
- Entities with a completed future, a direct executor, an earlier change, and a reading stage of `supplyAsync` (1,500 of 1,500).
- 150 of 150 each: plain `join`, `submit`, Reactor and RxJava; polling a plain task, `allOf` of two writers, or `toFuture`. Timed-out plain `supplyAsync` and `submit` always rolled back.
- Rejecting, caller-runs, virtual-thread and `ConcurrentTaskExecutor` beans; RestClient with its observations disabled; headers with a body or a redirect.
- `lib/FailedDebit.java`: 108 of 108 guards beside an undone addition (MariaDB, PostgreSQL, SQLite). `finds/reads/07` passes.
- `lib/PageLoad.java` (run both with `finds/reads/lib/run-scenario`): no wrong REPEATABLE READ page on MariaDB or PostgreSQL; 2 or 3 failures with 40001 per run of 10 s, against 47 to 106 on baseline.
  Keyed pages fell 3 to 6 times in throughput beside a scanning page with the same first query (single runs). The harness gives both one call site, so it is the worst case.

### Not tested
The last generated key: read only. gRPC's `BlockerProbe`, the TypeScript client, prepared mode, Jetty, faults, and the sampler's CPU and memory use.
Lead: `ThreadPoolTaskExecutor.shutdown` cancels only the outer future of a queued `submit`, so its `get()` may hang as in 09.
