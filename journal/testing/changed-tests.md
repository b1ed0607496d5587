# Review of the changed tests

A test that changes with the code can hide a regression. A model that wrote none of the changes read every removed or replaced
line of the tests between dbde1d7 and e6ddb54, and the change of `ReadValidationRun` in 69274c4. It ran none of them, and knows most
new test classes by their method names only. No existing workload, file of `black-box-check` or seed of a remaining test has changed.

## Less strict, or without a full replacement

| Test | Change | Judgement |
|---|---|---|
| `ProposalsTest` | Deleted with its shedder | No test showed that a disk with 200 ms of latency causes no refusal. `AdmissionTest.slowDisksCauseNoRefusal` now does |
| `FlushQueueTest` | Deleted with its intervals | `BatchingTest` has the new rule. The queue's remaining rule, peers before clients, has no direct test |
| `ConcurrentCallChangeTest` | One pause point on PostgreSQL instead of four | The separate lookups are gone. The ledger must still be empty |
| `CheckoutTest` | No check that a label is printed once | The example was rewritten. The starter's tests have after-commit listeners |
| `WireFuzzTest` | Fields named `term` and `index` are always 0 | A position above the leader's halts a group by design. Lower ones other than 0 are not fuzzed |

## Made strict again after the review

| Test | Had become | Now |
|---|---|---|
| `RandomTransactionTest`, committed transactions | Every write had `quorate:unvalidated` | Only a scan has it: a range, or an equality on a column without an index. It would wait for the test's own thread |
| `ReadValidationRun.runReader` | The trailing positive counts of a failed branch were not compared, and there were no savepoints | The counts of updates and deletes by an integer primary key are compared, unless the branch may already hold the row. A third of the writes of a multi-statement transaction are rolled back to a savepoint, and are always compared. Those missed a mutation that defers locks despite a savepoint, so eight further rounds roll back a guarded write that sees an undecided one; three of the eight cases then fail. Other trailing counts may precede their locks by design |
| `IndirectCallTest` | PostgreSQL's function updated one row instead of all | As released |
| An isolation level that SQL sets (ad8eaf6) | No test | `IsolationBySqlTest`. Writing it showed that the next borrower also inherited READ UNCOMMITTED unnoticed, which is now reset |

## Changed with a required behaviour

| Test | Change | Judgement |
|---|---|---|
| `PostgresqlImplicitCallTest`, `PostgresqlDefinitionTest` | With a stale catalog, a function may run before it is refused, as late as at the commit | The narrowed defence. No row may commit, and in the cases that repeat the attempt, the function must not run again. A sequence may advance once |
| `LoadShedderTest`, `BeginAdmissionTest`, `BranchAdmissionTest`, three cases of `RoutingTest` | Deleted with the shedders | `AdmissionWindowTest` requires the whole capacity instead of 90%, but from twice the capacity instead of 1.1 times |
| `FrameIntervalTest`, batching in `RoutingTest` | The new batching rule | Exact frame counts again |
| The coordinator's `MembershipTest` | Two cases age their transaction | Only old transactions log their members. `UnloggedMemberTest` has 15 cases for the others |
| `blockedOrdersAreRepeatedApartFromOthers` | Three tests replace it | They bound retries, the drain and the delay of other orders, which is stricter |
| Refusals of `CALL`, `MERGE`, key updates, keyless tables, multi-table writes, several statements and JSON dates | Accepted | Most now assert an exact undo. `RoutineBodyTest` refuses writing procedures in both syntaxes, though not through `prepareCall` |
| `limitLocksOnlyModifiedRow` | `IN (1, 2)` instead of `< 3` | A range now waits. The same rows are shown to be unlocked |
| `JpaTest`, `ConfigurationTest`, `ConflictTest`, `ConsoleBrowserCheck`, `DecisionTest`, `TransactionTest`, `GroupStateTest` | Other versions, messages and codes | As exact |

## As strict

| Test | Change |
|---|---|
| JDBC `PhaseTwoTest`, `TccParticipantTest` | Barriers replace applied records; their count is asserted. A missing record now prevents the undo |
| Slow start in the coordinator's `PhaseTwoTest` | Exact sizes, which grow by a quarter instead of doubling: nine batches instead of five, the first empty |
| `FailoverPropertiesTest`, `RoutingTest` | Standby connections stay open, so the counts are per node or for the live nodes. A new property forbids a handshake at a failover |
| `creditCannotBeSpentBeforeCommit` | The debit waits, with the balance unchanged, and then fails by one cent of the undone credit |
| `LargeBranchTest` | A warm-up of 999 rows, so that neither compared run has a cached statement. The limit is the same, though its baseline is now higher |
| `ConnectionContractTest` | The check of an unset parameter comes last |
| Server and command-line tests | `isFullyReplicated` has the former body of `isHealthy` |

## Second review: dca006c to 1d2bf20

A model that wrote no product code read every removed or replaced line of the tests and the simulator, four times while the work went on, so it also saw
tests that were added and then changed. It ran none of them. No simulator invariant, safety check of the benchmark, existing workload or seed has changed, and no test was disabled.

### Less strict, or with another input

| Test | Change | Judgement |
|---|---|---|
| `BatchingTest`, the wait of a reply | Up to 20 ms instead of six round trips, which were 12 ms | Follows the new rule, and is as exact |
| The coordinator's `TestClient` | Pings before it looks for the reply to a vote | Such a reply has no frame of its own now. `FramePacingTest.closingClientPingsForTheRepliesToItsVotes` shows that the client fetches it |
| `LeaderBalanceTest.slowMajorityKeepsItsLeaders` | The slowest node's delay is 3 ms instead of 6, beside 2 ms | The input was changed after the test failed, because the rule's factor had deliberately become 2. It still shows that two similarly slow nodes keep their groups. The old input now moves groups, and no test asserts that |
| `ConcurrentCallChangeTest.functionRevertedBeforeCommitIsDetected` | On PostgreSQL the call also reads a table | Its lock makes the session see the replaced function. The call without a table is no longer tested there |
| `OverloadTrial` | A branch's context no longer has the transaction's deadline | That deadline ran on the real clock inside simulated time. The leader still enforces the timeout, and the bounds and seeds are the same. The trial does not cover a client that sheds by deadline |
| `IndirectReadTest` | An autocommit query no longer has to fail after a view has replaced its table | It is repeated instead. A new test requires its transaction to fail if it saw an undone write |

### Made strict again after the review

| Test | Had become | Now |
|---|---|---|
| `BatchTest` | Any count passed where the driver returned `SUCCESS_NO_INFO` | The reference driver returns exact counts, and they must be equal |
| `CombinedDebitTest` | Nothing showed that MariaDB or MySQL combined any debit | A trigger records the connection that wrote each undo record |

### Changed with a required behaviour, or as strict

| Test | Change |
|---|---|
| `restartedClusterDoesNotMoveLeadersWhileClientsReconnect` | Reversed with the [design](../decisions/consensus/restart-time.md#from-the-first-begin-to-the-full-goodput): leaders must be balanced within the same 5 s. The old test protected the begin bound, which the [independent check](../decisions/verification/independent-check.md#through-jpa-and-after-the-work-on-threads-and-replication) measured after such restarts. Early transfers did expose its finding 22 |
| `ReplicationTest`, messages per entry | 40 to 60 instead of exactly 80 |
| Frame intervals in `RoutingTest`, `TruncatedValueTest` | Replaced by `FramePacingTest` and `ConvertedValueTest`, with more cases |
| `VersionColumnTest` | An undeclared version is refused instead of inferred |
| `LoopMigrationTest` | One client and 200 raw connections instead of ten clients |
| `FastestQuorumTest` | A distant follower replaces a slow disk in one case. Another case has the slow disk |
| `ConsoleBrowserCheck` | Drives a browser, with more assertions |
| `black-box-check` | The reviewer's own changes. It split the recorder into classes with the same workload, limits and faults. Its thread pool now keeps idle threads (finding 23) |
