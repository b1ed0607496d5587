# Journal

The journal records why Quorate is built as it is: each problem, the options that were tried with their numbers, and what failed. Models wrote it.
An entry describes the code of its time. The [manual](../README.md#documentation) describes today's.

| Directory | Content |
|---|---|
| [decisions](#all-decisions) | One file for each key design decision, with its status and its successor |
| [measurements](measurements) | Profiles, rooflines and benchmark runs |
| [testing](testing) | What testers tried and found, and why a test was changed |
| [bugs](bugs) | One file for each bug, by area. Read the bug behind a check before you move that check |

## Read these first

1. [Sharding](decisions/coordinator/sharding.md): why a transaction has a home group, and a database a resource group.
2. [The lock-first protocol](decisions/coordinator/lock-first-protocol.md): why a branch takes its global locks before it writes.
3. [Statement capture](decisions/undo/statement-capture.md): how an undo record gets exactly the changed rows.
4. [Read validation](decisions/reads/read-validation-in-the-wrapper.md): why a transaction that read an undone write cannot commit.
5. [Decided reads](decisions/reads/decided-reads.md): what a query outside a transaction may see.
6. [Mandatory receipts](decisions/coordinator/mandatory-receipts.md): why a lost or repeated call rolls back.
7. [A shorter protocol](decisions/coordinator/shorter-protocol.md): how a checkout went from 16 waits to 7.
8. [Escrow](decisions/hot-rows/escrow.md): how thousands of transactions change one row at once.
9. [The consensus core](decisions/consensus/consensus-core.md): the Raft implementation.
10. [The simulator](decisions/verification/simulator.md): how the protocol is tested under faults.

## All decisions

### Actions

- [Callbacks that keep failing](decisions/actions/failing-callbacks.md)
- [A gateway without state](decisions/actions/gateway.md)
- [Durable after-commit events](decisions/actions/outbox.md)
- [The relay's progress beside blocked and failing events](decisions/actions/relay-scheduling.md)
- [Try-confirm-cancel: late tries and slow callbacks](decisions/actions/try-confirm-cancel.md)
- [The local transactions of a branch in the TypeScript SDK](decisions/actions/typescript-sessions.md)

### Consensus

- [Variable-length counters in Raft messages](decisions/consensus/compact-messages.md)
- [The consensus core](decisions/consensus/consensus-core.md)
- [Replicating at once only to the fastest quorum](decisions/consensus/fastest-quorum.md) (superseded)
- [The switch to format version 4](decisions/consensus/format-switch.md)
- [Group time](decisions/consensus/group-time.md)
- [What no recovery or failover can detect](decisions/consensus/limits-of-recovery.md)
- [Telling a crash from lost state](decisions/consensus/lost-state-detection.md)
- [Needless elections in overload](decisions/consensus/needless-elections.md)
- [Recovery of a replica that lost state](decisions/consensus/recovery-by-incarnation.md)
- [From a restart of all nodes to the first begin](decisions/consensus/restart-time.md)
- [One write-ahead log per node](decisions/consensus/write-ahead-log.md)

### Coordinator

- [Admitting branches while phase two lags](decisions/coordinator/backlog-admission.md)
- [Deleting the barriers of dead instances](decisions/coordinator/barrier-deletion.md)
- [What a branch allocates](decisions/coordinator/branch-allocation.md)
- [Business keys](decisions/coordinator/business-keys.md)
- [Compact participations](decisions/coordinator/compact-participations.md)
- [Concurrent branch calls](decisions/coordinator/concurrent-calls.md)
- [Constants on the request path](decisions/coordinator/constants.md)
- [Deadlocks and lock thrashing](decisions/coordinator/deadlocks.md)
- [The begin travels with the first acquire](decisions/coordinator/deferred-begin.md)
- [Retransmitted deliveries kept a cluster overloaded](decisions/coordinator/delivery-retransmission.md)
- [Accepting an enlistment through a follower](decisions/coordinator/early-acceptance.md)
- [Adding groups and moving resources](decisions/coordinator/elastic-groups.md)
- [The first signed reply verifies a header](decisions/coordinator/header-verification.md)
- [The lock-first branch protocol](decisions/coordinator/lock-first-protocol.md)
- [What the long runs found](decisions/coordinator/long-outages.md)
- [Who owns a resource after a forced recovery](decisions/coordinator/lost-moves.md)
- [Every call has a receipt](decisions/coordinator/mandatory-receipts.md)
- [One memory budget per node](decisions/coordinator/memory-budget.md)
- [One acquire per branch](decisions/coordinator/one-acquire-per-branch.md) (partly superseded)
- [One participant protocol](decisions/coordinator/participant-protocol.md)
- [Pacing phase two](decisions/coordinator/phase-two-pacing.md)
- [Prefetching a batch's records](decisions/coordinator/prefetching.md)
- [Read validation in the coordinator](decisions/coordinator/read-validation-coordinator.md)
- [Why a checkout keeps 13 round trips](decisions/coordinator/remaining-rounds.md)
- [Sharding: home groups and resource groups](decisions/coordinator/sharding.md)
- [A shorter protocol](decisions/coordinator/shorter-protocol.md)
- [Who may join, roll back and commit](decisions/coordinator/transaction-authority.md)
- [Taking the home group's log off each branch](decisions/coordinator/unlogged-members.md) (superseded)
- [Letting the holder of a contended lock skip batches](decisions/coordinator/urgent-transactions.md)

### Hot rows

- [Combining the debits of one row](decisions/hot-rows/combined-debits.md)
- [Convoys on exclusive rows](decisions/hot-rows/convoys.md)
- [Debits and credits of one row commute](decisions/hot-rows/escrow.md)
- [A shorter hold time for exclusive rows](decisions/hot-rows/exclusive-hold-time.md)
- [A debit fails only if no undecided debit has its amount](decisions/hot-rows/failed-debits.md)
- [Admission to the queue of a hot row](decisions/hot-rows/hot-row-admission.md)
- [Reservable columns in the JDBC wrapper](decisions/hot-rows/reservable-columns.md) (partly superseded)
- [One attempt answers the buyers of a sold-out row](decisions/hot-rows/sold-out-rows.md)

### Jdbc

- [One statement for a commit's preconditions, its undo record and the commit](decisions/jdbc/commit-preconditions.md)
- [A core that every kind of branch shares](decisions/jdbc/core-module.md)
- [Which database a resource is](decisions/jdbc/database-identity.md)
- [Locks before the connection, and replay instead of waiting](decisions/jdbc/lock-first-jdbc.md)
- [A lock request overlaps its update](decisions/jdbc/overlapped-lock-request.md)
- [A locking read overlaps its lock request](decisions/jdbc/overlapped-locking-read.md)
- [A queue in front of the connection pool](decisions/jdbc/pool-queue.md)
- [The first statement verifies a predicted namespace](decisions/jdbc/predicted-namespace.md)
- [Prepared branches](decisions/jdbc/prepared-branches.md)
- [The cost of prepared mode](decisions/jdbc/prepared-cost.md)
- [Stale reads in prepared mode](decisions/jdbc/prepared-lost-updates.md)
- [The session of a prepared branch](decisions/jdbc/prepared-sessions.md)
- [Provisional results of a branch](decisions/jdbc/provisional-results.md)
- [Every write has a declared scope](decisions/jdbc/scopes.md)
- [Statements that commit by themselves](decisions/jdbc/self-committing-statements.md)
- [Semi-synchronous replication must never fall back](decisions/jdbc/semi-synchronous-replication.md)
- [MySQL keeps the SQL of frequent updates prepared](decisions/jdbc/server-prepared-writes.md)
- [Leaving results and sessions as the driver would](decisions/jdbc/session-transparency.md)
- [Inspecting the stack for a future's stages](decisions/jdbc/stack-inspection.md)
- [A statement waits only if an undo could change its result](decisions/jdbc/statement-waits.md)
- [Fewer statements in a PostgreSQL branch, and a function for unprepared commits](decisions/jdbc/unprepared-commits.md)

### Migrations

- [PostgreSQL checks stored code when it plans a statement](decisions/migrations/code-guard.md)
- [An undo record identifies its columns](decisions/migrations/column-identities.md)
- [Noticing DDL and hidden effects](decisions/migrations/definition-changes.md) (partly superseded)
- [Definitions are refreshed on another thread](decisions/migrations/definition-refresh.md)
- [DDL waits unless it is recognized as harmless](decisions/migrations/harmless-ddl.md)
- [Functions that PostgreSQL calls implicitly](decisions/migrations/implicit-calls.md)
- [A branch that only locks rows commits an undo record](decisions/migrations/lock-records.md)
- [Read plans follow the fingerprint of stored code](decisions/migrations/new-overloads.md)
- [Online migrations](decisions/migrations/online-migrations.md)
- [Guarding migrations that bypass the wrapper](decisions/migrations/outside-migrations.md)

### Operations

- [Automatic repair of a lost node](decisions/operations/automatic-repair.md)
- [Conflict reports](decisions/operations/conflict-reports.md)
- [The console's history](decisions/operations/console-history.md)
- [One placement algorithm, and the status of a failing cluster](decisions/operations/founding-placement.md)
- [Gray failures](decisions/operations/gray-failures.md)
- [Kubernetes](decisions/operations/kubernetes.md)
- [Starting warm](decisions/operations/leader-warm-up.md)
- [Leadership by load, and away from a slow node](decisions/operations/leadership-by-load.md) (superseded)
- [Membership changes and forced recovery as commands](decisions/operations/membership-and-recovery-commands.md)
- [An independent check of statement capture](decisions/operations/sql-check.md)
- [Returning a node's groups one by one](decisions/operations/staggered-transfers.md)
- [Explaining a rollback or a slow transaction](decisions/operations/transaction-diagnosis.md)

### Reads

- [Reports of a busy table](decisions/reads/busy-ranges.md)
- [Local queries return only decided rows](decisions/reads/decided-reads.md)
- [A query returns its connection before its check](decisions/reads/early-release.md)
- [Reads between two branches of one transaction](decisions/reads/multi-branch-writers.md)
- [Local queries without the coordinator](decisions/reads/outage-reads.md)
- [A page of several queries on a busy table](decisions/reads/predicted-reads.md)
- [Read keys](decisions/reads/read-keys.md)
- [Read validation in the wrapper](decisions/reads/read-validation-in-the-wrapper.md) (partly superseded)

### Runtime

- [One admission window per event loop, in units of work](decisions/runtime/admission-per-loop.md)
- [One batch level for every wait](decisions/runtime/batch-level.md) (superseded)
- [One batching rule](decisions/runtime/batching-rule.md) (superseded)
- [Client batching](decisions/runtime/client-batching.md) (partly superseded)
- [How a client finds the leader](decisions/runtime/client-failover.md)
- [Page faults inside collection pauses](decisions/runtime/collection-pauses.md)
- [Isolating the client's dependencies](decisions/runtime/dependency-isolation.md)
- [A frame interval that follows the queueing delay](decisions/runtime/frame-interval.md)
- [Clocking request frames by replies](decisions/runtime/frame-pacing.md) (partly superseded)
- [Nodes that restart under new addresses](decisions/runtime/host-resolution.md)
- [Spending latency only where packets are scarce](decisions/runtime/latency-budget.md)
- [Shedding load](decisions/runtime/load-shedding.md) (superseded)
- [The cost of many groups](decisions/runtime/many-groups.md)
- [Batching between machines](decisions/runtime/network-batching.md) (superseded)
- [The node runtime: turns, routing and one port](decisions/runtime/node-runtime.md)
- [Admission under overload](decisions/runtime/overload.md) (partly superseded)
- [Pacing event loops and connections](decisions/runtime/pacing.md) (superseded)
- [Pacing frames by the queue on the path](decisions/runtime/path-delay.md) (superseded)
- [Reconnecting 400 TLS clients](decisions/runtime/reconnection.md)
- [Admission in a Spring service](decisions/runtime/service-admission.md)
- [Serving input while a turn waits](decisions/runtime/serving-between-turns.md)
- [Event loops that share a thread](decisions/runtime/shared-threads.md)
- [A limit on the turns of a thread](decisions/runtime/wake-ups.md) (partly superseded)

### Spring

- [Druid, dynamic-datasource and Spring Cloud's refresh](decisions/spring/common-libraries.md)
- [A call or a task counts by what its caller saw](decisions/spring/lost-results.md)
- [A participant that responds before it has finished](decisions/spring/spring-early-responses.md)
- [Hibernate's memory after an undo](decisions/spring/spring-hibernate.md)
- [Spring's local transactions inside a global one](decisions/spring/spring-local-transactions.md)
- [Spring: lost contexts and swallowed failures](decisions/spring/spring-propagation.md)
- [Suspending a global transaction](decisions/spring/spring-suspension.md)
- [Test support and traces](decisions/spring/test-support-and-traces.md)
- [Results that know their transaction](decisions/spring/transactional-results.md)

### Undo

- [Batches and local writes](decisions/undo/batches.md)
- [Large undos](decisions/undo/bulk-undo.md)
- [Combining the undos of a batch](decisions/undo/combined-undos.md)
- [Exact row images and lock keys on PostgreSQL, MariaDB and MySQL](decisions/undo/exact-row-images.md)
- [SQL may not name SQLite's implicit row id](decisions/undo/implicit-row-ids.md)
- [The locks that an undo waits for](decisions/undo/lock-order.md)
- [One logged set of declarations for each resource](decisions/undo/logged-declarations.md)
- [The heap of an undo](decisions/undo/memory-budget.md)
- [Modification times are declared, not guessed](decisions/undo/modification-times.md)
- [Tables that only some instances refuse](decisions/undo/refused-tables.md)
- [Undos that the server would reject](decisions/undo/rejected-undos.md)
- [Fewer statements in a SQLite branch](decisions/undo/sqlite-statements.md)
- [Capturing exactly the rows that a statement changes](decisions/undo/statement-capture.md)
- [Undo and constraints](decisions/undo/undo-and-constraints.md)
- [Leads on undo, DDL and durability](decisions/undo/undo-leads.md)
- [`ON UPDATE` times without a query](decisions/undo/update-times.md)
- [Version columns](decisions/undo/version-columns.md)

### Verification

- [Measuring from the history, and running on several machines](decisions/verification/benchmark-measurement.md)
- [Fault injection without switches in the server](decisions/verification/fault-injection.md)
- [Recording and checking tens of millions of transactions](decisions/verification/history-checker.md)
- [The independent check](decisions/verification/independent-check.md)
- [The locks of memory participants](decisions/verification/memory-participant-locks.md)
- [Parallel tests](decisions/verification/parallel-tests.md)
- [Measuring a real checkout](decisions/verification/reference-checkout.md)
- [Running the SQLite services on their clients' event loops](decisions/verification/service-event-loops.md) (partly superseded)
- [What a SQLite branch waits for on one machine](decisions/verification/service-tail.md)
- [The whole-system simulator](decisions/verification/simulator.md)
- [Configuring SQLite as the stand-in for 120 databases](decisions/verification/sqlite-stand-in.md)
