# What the testers of the fixes of 0.5 found

Seven models that wrote none of the code tested the real system. Three tested 5a5b47f4, the base, and four tested the fixes that followed it. Each find repeated and passed without its trigger, unless its row says otherwise.
The machine's load average was 30 to 210, so only the core's tester judged time bounds, on 10 reserved processors. Most causes come from reading the code. The scripts are not in the repository, except for one in `verification/open-bugs`.

## Finds

Of the 58 finds, 45 are fixed, 10 are partly fixed, and 3 are open. Of the 21 regressions among them, 17 are fixed, 2 are partly fixed, and 2 are open. Not every fix was retested with its script.
"Regression" means that the base passes, so one of these fixes caused the bug. What remains of a find is in the [known issues](../../docs/reference/known-issues.md).

| Find | What happened | Origin | State |
|---|---|---|---|
| core/01 | Resizing a table of 50 million locks stalled all replicas for 2 to 8 s | Base | [Partly fixed](../bugs/coordinator/lock-table-resize-stalls-replicas.md): the drain still stalls |
| core/02 | Histories filled the memory budget during outages, and an idle cluster refused every begin | Base, not 0.4 | [Fixed](../bugs/coordinator/histories-fill-the-reserve.md) |
| clients/01 | A forward without a body answered 201 for a rolled-back order | 0.4 | [Fixed](../bugs/spring/forward-loses-deferred-body.md) |
| clients/02 | An include in a transaction threw `ClassCastException` | Base, not 0.4 | [Fixed](../bugs/spring/forward-loses-deferred-body.md) |
| clients/03 | Prepared mode: a false conflict after `SET LOCAL search_path` | Base, not 0.4 | [Fixed](../bugs/jdbc/prepared-false-conflict-after-local-setting.md) |
| clients/04 | Prepared mode: a local rollback after a built-in function rolled back globally | Base, not 0.4 | [Fixed](../bugs/jdbc/prepared-rollback-after-built-in-function.md) |
| clients/05 | A query's error reported an undone state | 0.4 | [Fixed](../bugs/reads/query-error-from-undone-write.md) |
| clients/06 | One unusable reservable column disabled the other bounds | 0.4 | [Fixed](../bugs/hot-rows/unusable-column-disables-bounds.md) |
| clients/07 | `FROM U&"t"` was not validated | 0.4 | [Fixed](../bugs/reads/unicode-escaped-name.md) |
| clients/08 | Node.js: a lazy query ran in the outer scope, and lost a write | 0.4 | [Fixed](../bugs/gateway/node-lazy-query-leaves-scope.md) |
| clients/09 | pgJDBC's `CopyManager` exports undone values, and ignores global locks | 0.4 | [Fixed](../bugs/jdbc/copy-manager-bypasses-locks.md) later |
| clients/10 | `SET @x = (SELECT ...)` blocked an undo for 10 s | 0.4 | [Fixed](../bugs/reads/variable-assignment-blocks-undo.md) |
| clients/11 | A query failed with 40001 after a commit with two branches | Base, not 0.4 | [Partly fixed](../bugs/reads/query-fails-after-own-commit.md): not in global transactions, or after another's commit |
| clients/12 | A local query waited 10 s for its own transaction's ticket | 0.4 | [Fixed](../bugs/reads/query-waits-for-own-ticket.md) |
| operator/01 | `recover resolve` overdrew a row of which the orphan had updated another column | Base | [Fixed](../bugs/operations/cluster-03-orphan-rollback-ignores-declarations.md) |
| operator/02 | A script in mysqldump's form failed under load | 0.4 | [Fixed](../bugs/migrations/table-lock-blocks-undo.md) |
| operator/03 | After a change of a primary key, a query returned an undone value | 0.4 | [Partly fixed](../bugs/migrations/query-uses-former-key.md): without `quorate migrate`, not for a partition, a replica or an outage |
| operator/04 | A backfill from another resource's table kept an undone value | 0.4 | [Partly fixed](../bugs/migrations/copy-from-other-resource.md): not if dynamic SQL or missing privileges hide the table |
| operator/05 | A second `quorate migrate` removed the fence of the first | Base | [Fixed](../bugs/migrations/second-run-removes-fence.md) |
| operator/06 | Replacing the DDL guard failed checkouts with XX000 | Base | [Fixed](../bugs/migrations/guard-replacement-fails-statements.md) for instances of 0.5 |
| operator/07 | The status was healthy while a resource was unusable | Base | [Partly fixed](../bugs/operations/status-misses-lost-installation.md): only for a lost move |
| operator/08 | An outdated copy survived `resources move` | Base | [Fixed](../bugs/operations/simulator-02-move-leaves-outdated-copy.md) |
| operator/09 | A seed's row was lost beside a transaction's second branch | 0.4 | [Fixed](../bugs/migrations/seed-misses-later-branch.md) |
| operator/10 | A backfill above READ COMMITTED kept an undone value | 0.4 | [Fixed](../bugs/migrations/raised-isolation-copies-undone-value.md) |
| operator/11 | A plain index beside an open branch parked its undo | Base | [Partly fixed](../bugs/migrations/capture-06-index-blocks-undo.md): only at the start of a migration's transaction |
| operator/12 | Release 0.4 on an empty disk does not exit as node 1 | Manual | Fixed in the upgrade guide |
| operator/13 | A branch with only an event ignored the lock of `quorate migrate` | 0.4 | [Fixed](../bugs/migrations/event-branch-ignores-lock.md) |
| cluster/01 | An empty process excludes the intact node with its id, and the status advised stopping the intact one | Base; the advice was new | [Partly fixed](../bugs/operations/returning-machine-evicts-replacement.md): the group is down until the empty one stops |
| cluster/02 | The witness file accused intact volumes after a start on their snapshots | Regression | [Fixed](../decisions/consensus/lost-state-detection.md) |
| cluster/03 | A new step of the runbook repaired nothing while the services were stopped (one run) | Regression, of the manual | Fixed in the runbook |
| cluster/04 | A deadlock lasted over 1 s if both transactions also requested a free row | Regression | [Fixed](../bugs/coordinator/ordered-locks-deadlock.md) |
| jdbc/01 | Prepared mode: a read and a local rollback after an open savepoint rolled back globally | Regression | [Fixed](../bugs/jdbc/prepared-rollback-after-open-savepoint.md) |
| jdbc/02 | Prepared mode: an enum in the primary key failed an update | Regression | [Fixed](../bugs/jdbc/prepared-check-breaks-update.md) |
| jdbc/03 | Node.js: a lock of another row hid a lost update | Base | [Fixed](../bugs/gateway/node-check-misses-and-false-conflicts.md) |
| jdbc/04 | Node.js: a query's own parser caused a false conflict | Regression | [Fixed](../bugs/gateway/node-check-misses-and-false-conflicts.md) |
| jdbc/05 | Dropping an unrelated column parked the undo of a reservation | Regression | [Partly fixed](../bugs/migrations/dropped-neighbor-parks-undo.md): not for a column that is added directly before it |
| jdbc/06 | Prepared mode: the commit of a `SET LOCAL` reset the search path, so a write went to another table | Regression | [Fixed](../bugs/jdbc/prepared-restored-settings.md) |
| jdbc/07 | Prepared mode: a deferred trigger lost a session's setting | Regression | [Fixed](../bugs/jdbc/prepared-restored-settings.md) |
| jdbc/08 | Prepared mode: an update on MySQL waited for an unrelated row | Regression | [Fixed](../bugs/jdbc/prepared-check-breaks-update.md) |
| jdbc/09 | After a restart of PostgreSQL, a pool deadlocked for 30 s or more | 0.4 | [Fixed](../bugs/jdbc/catalog-readers-exhaust-pool-after-restart.md) |
| jdbc/10 | Prepared mode: jOOQ's qualified columns lost an update | Base | [Fixed](../bugs/jdbc/prepared-check-breaks-update.md) |
| jdbc/11 | A safe trigger was refused because of another table's reservable column | Regression | [Fixed](../bugs/hot-rows/assignment-of-other-table-refused.md) |
| jdbc/12 | Prepared mode: `SET LOCAL` cancelled `SET CONSTRAINTS ALL DEFERRED` | Regression | [Fixed](../bugs/jdbc/prepared-restored-settings.md) |
| jdbc/13 | Prepared mode: a repeated commit after a failed rollback was not visible | Base | [Fixed](../bugs/jdbc/prepared-repeated-commit-skips-visibility.md) |
| jdbc/14 | Prepared mode: a second connection's query reset the search path | Base | [Fixed](../bugs/jdbc/prepared-restored-settings.md) |
| spring/01 | With a MyBatis plugin, a write to an unmanaged database rolled back | Regression | [Fixed](../decisions/spring/lost-results.md) |
| spring/02 | After a timeout of `allOf`, joining each task or a new `allOf` rolls back | Regression | [Open](../decisions/spring/lost-results.md) |
| spring/03 | A write and its fallback both committed beside a plain future | Base | [Partly fixed](../decisions/spring/lost-results.md): not for `completeOnTimeout` after `thenCompose` |
| spring/04 | A second wait for an `allOf` with a plain future rolls back | Base | [Open](../decisions/spring/lost-results.md#an-attempt-to-refute-the-argument) |
| spring/05 | A retry repeated an inner transaction whose commit was not visible yet | Regression | [Fixed](../bugs/spring/inner-unknown-outcome-is-repeated.md) |
| spring/06 | A repeated `commit()` lost the response | Regression | [Fixed](../bugs/spring/repeated-commit-loses-response.md) |
| spring/07 | With `citext`, every Liquibase changeset waits for all writers | Base | [Fixed](../bugs/migrations/extension-overload-waits-for-all-writers.md) later |
| spring/08 | A migration kept an undone value through a default, `set_config` or a `DO` block | Base | [Fixed](../bugs/migrations/copy-through-unlogged-default.md), and later for a `DO` block and a procedure |
| spring/09 | A migration's `LOCK TABLE` waits for a long writer | Regression | [Partly fixed](../bugs/migrations/table-lock-fails-beside-long-writer.md): it still waits, but no longer fails |
| spring/10 | An unsplit changeset fails if it sets the isolation level | Regression | [Fixed](../bugs/migrations/unsplit-script-sets-isolation.md) later |
| spring/11 | A callback's MyBatis batch is refused for an excluded table | Regression | [Fixed](../bugs/spring/callback-batch-of-excluded-table.md) later |
| spring/12 | A loop of timed waits with pauses rolls back | Regression | [Open](../decisions/spring/lost-results.md#an-attempt-to-refute-the-argument) |
| last/01 | A local transaction whose query waits over 1 s loses a locked row, and fails with 40001 | Regression | [Fixed](../bugs/reads/query-waits-for-own-ticket.md) later |

## What held

| Area | Checks without a violation |
|---|---|
| The core, at the base | 18.6 million transactions at 12,000 to 90,000 offered per second, with 129 faults and 215 moves; the checker reported 5 of 5 injected defects. No begin took over 2 s with one faulty node. Each of 2,422 deadlocks had exactly one victim. Random requests made 205,000 commits and 330,000 valid reads. A backlog of 10 million commands drained in 18 s, and an empty node loaded 900 MB in 50 s |
| Clients, at the base | 28,000 queries beside writers and 71 faults, 4,100 pairs of a query and an undecided write, 80 forms of counter updates on each database, 4,800 random programs, and 3,750 JPA commits across 11 promotions of a standby. Their failures are the finds above, or known issues |
| The operator's tools, at the base | Three upgrades under load with 73,977 transactions, 227 moves and 4 forced recoveries; 8 of 3,015 begins of one run missed 2 s. 53,141 transactions on 0.5 alone, 448 conflicts between the releases, 187 migrations under load, and 4,370 requests with revoked certificates |
| The cluster's fixes | 31,622 recorded transactions with 60 faults and 79 moves. 20 restarts beside witness files, 9 steps with duplicate nodes, 12 moves of 100,000 locks under faults, 10 concurrent node commands, a rotation of the authority, and 44 random steps with lost moves |
| The wrapper's and the SDK's fixes | 2,469 JPA commits across 19 faults, about 10,000 commits across three PostgreSQL crashes, 778 commits through gateways, 48 cases of queries' errors, and 1,200 random programs without a wrong value |
| The fixes of Spring and migrations | 12,000 random graphs of futures, 84 forms of forward and include on Spring Boot 3.5 and 4, 1,500 actions under open-in-view, and 26 migration scripts under load. `LostResultTest` was read at d377031b, and was as strict as before |
| The last fixes, at a0286809 | 8,359 recorded transactions with 20 faults and 24 moves, 14,490 queries beside tickets, 918 deadlocks with one victim each, 400,000 keys across splits and merges, 182,574 business keys under 23 faults, 3,484 transactions with failing confirms, and 8,730 events in order |

## Not settled

- **Neither run of the example's rolling upgrade passed** after the fixes. At 100 checkouts a second, 15,292 of 27,554 committed, and the databases differed from the responses. The inferred cause is overload, since the check counts an unknown outcome as a difference.
  At 15 a second, the databases agreed, but 18 of 2,870 failed while the instances were replaced. It needs a run on an idle machine.
- These leads became known issues: `WRONG_DATABASE` after a database's restart, `quorate migrate` needing up to 45 s under contention, `recover show` for an orphan with only locks, a phase two that is lost across a move and a recovery, and a witness file on the data volume.
  Later commits fixed [`recover show`](../bugs/operations/show-denies-lock-record.md), and narrowed [`WRONG_DATABASE`](../bugs/jdbc/restart-refuses-second-instance.md), [the lost phase two](../bugs/operations/recovered-source-drops-outcome.md) and [the witness file's gap](../bugs/operations/chart-lacks-witness-volume.md).
- Deadlock victims among ordered locks were [real, and are partly fixed](../bugs/coordinator/ordered-locks-deadlock.md).
- 3e7113e6 changed a program of `FutureProgramTest`, so that its plain future completes during the second wait instead of before it. The former program now rolls back, which is spring/12, and an expected failure records that.
- Spring: a status or a body that is set after a forward inside a transaction now reaches the client.
- By reading, `MultiBranchHistory.sharedKeysByTransactionId` is outside the memory budget after a snapshot's load. One run at 512 MiB survived that, but refused begins for 40 s, probably because of core/02.
- By reading, `releaseExpiringTicket` could cause the failure of last/01 in a local transaction that lasts 20 to 30 s; the fix of last/01 covers that. And an original volume counts as intact even if its snapshot has served since.
- Unexplained: 3% of one load's lock holders were rollback-only after a local rollback, and one SQLite program got a 40001 without a concurrent writer.
- Node.js: the check of an update of 1,000 rows took 695 ms after 53deb88c, and 39 ms before, in one run each. That is [fixed](../bugs/gateway/node-check-is-quadratic.md).

## Not checked

TypeORM, Sequelize and Knex; the futures of WebClient and gRPC; Jetty, Spring Security and Spring Session; a MySQL failover; queries on replicas; PgBouncer; a database's restore under load; the gateway's TLS names; frames near the limit; a power loss of the witness file's volume; duplicate nodes of 0.4; and tickets on SQLite. No tester ran 5b41227b, and the fix of cluster/02 was only read.
[The last testers](last-testers-0.5.md) covered several of these.
