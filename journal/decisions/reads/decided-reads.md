# Local queries return only decided rows

Status: current. Release 0.5 has [replaced](#release-05-reverses-the-provisional-default) the rules for ranges, streams and views.

## The problem

Branches commit locally before the decision, and release 0.3 validated a read only before a write. A cache, a response or an outbox relay kept undone
values; one relay published 170 events for orders that do not exist. Heuristics that tied earlier reads to later writes never covered other threads.

## Figures from the prototype

Autocommit, three nodes, a pool of 20, 3% rollbacks, four cores of a busy machine, PostgreSQL 15 and MySQL 9.6. This implementation was not timed.

| Readers | Undone results in 0.3 | With a check before the result |
|---|---|---|
| A row with 12 writes/s of 50 ms | 2% | None, 1.05 runs per read. Waiting **with** the connection failed 42% and 91% of the reads |
| A scan with 67 writers | 74–85% | None, 6–9 runs and 0.6–1.2 s |
| A reservable column with 250 debits | Not counted | Every read timed out |

A run beside N writers passes with probability 0.97^N. So only sought keys and returned rows are validated, and debits, absence from a range and
key-less results stay provisional. Substituting before images, or omitting undecided inserts, breaks read-your-writes: the commit reply precedes the release of the locks.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Reading keys before the application | A scrollable result of the driver, rewound afterwards. SQLite cannot scroll, so it runs the query again while the first result keeps the snapshot | Buffering every result: `CellConverter` takes a query per conversion |
| Waiting | Release the connection and run again. From the second wait on, keep a copy of the rows, or the connection with a permit | Only running again starves on a row that always has a writer. The driver's result is not safe once another thread has its connection |
| REPEATABLE READ | Keep the snapshot for up to 1 s, then replay. A first query may return a copy, which a further statement verifies | Continuing on a new snapshot without a comparison |
| Streams | Check the tables. If they are busy, fetch a small result at once, and let a large one wait | A check per row fails in the middle of a report, and is stale for every later undo |
| Views, derived tables, unions | Validate a column that has the label of a table's key | Waiting for whole tables, which stops reports |
| Opt-out | `quorate:provisional`, which a write still validates | `quorate:unvalidated` alone would lose that protection |

## Release 0.5 reverses the provisional default

Testers showed that the exceptions above are wrong answers in ordinary use, and that a form which the analysis did not understand fell into them silently. Now a table without a known lookup counts as a whole, and [a pause](busy-ranges.md) keeps such queries live. That removed the hidden key columns, the matching of keys by label, and the repair of ranges.

| Question | Chosen | Rejected |
|---|---|---|
| A query of a global transaction | Decided before it returns, by the same code. It costs one check, unless the transaction holds its rows or is provisional | Validating with the next write, which saves that round but lets a cache keep the value. Running it like a locking read, which also waits for every debit, and starves on a row that always has a writer |
| Its wait | An acquire of a branch without keys, which deadlock probes follow. Short waits are checks, because a failed acquire rolls the transaction back | |
| A view or a routine that DDL has replaced | Each query that uses one verifies its definition, in one more database round trip | Leaving that to a later write returned undone values for up to 10 s |
| A transaction whose begin is deferred | The check of a local query, so that the begin still travels with the first acquire | |
| A debit with `sold = sold + 1` | From format version 5 on, it has marks of its own that only writes validate. `sold` stays provisional, like the stock | Validating only the returned rows missed other writers. Waiting for the buyers would pause a sale for every category page |

## Mistakes on the way

- A read that ignored its thread's suspended transaction was first recorded as validated, so a copy of that transaction's value committed.
  `UndoneReadTest#waitForSuspendedCallerFailsAtOnce` found it.
- A debit that also counts a sale marks index values like an ordinary writer, so a page by slug or category waited for every buyer. Such lookups now validate their rows.
- A repeated query ran the writes of its functions twice in autocommit mode. Such a query now waits with its connection, and fails if it is stale.
- The relay test first expected each row exactly once. Its delete validates the poll's provisional absence, as in 0.3, and so can fail.

## Why the older mechanisms remain

The plan was to delete about 1,580 lines. It assumed that every result becomes decided. Each mechanism also protects a result that stays provisional, so deleting it would drop a guarantee of 0.3:

| Mechanism | Still needed for | Test in the default mode |
|---|---|---|
| `ReadScope`, `EarlierQuery`, `RecentQueries`, `RequestReads` | An aggregate or an absence, then a write of that connection or request | `DecidedReadTest#absenceFromARangeIsValidatedByALaterWrite` |
| `ThreadQueries` | An amount with an undecided debit, assigned on another connection | `DecidedReadTest#undoneDebitIsValidatedByALaterAssignmentOfTheThread` |
| `PendingUndos` | An amount or an aggregate directly after the thread's own rollback | `DecidedReadTest#ownRollbackOfADebitIsNotRead` |
| `StatementHistory` | A retry that omits an aggregate | None; `WriteRetryTest` uses the opt-out |
| `RepositoryPostProcessor`, `SessionReads` | A derived delete whose range misses a row | `CachedEntityTest#omittedDeletionOfAProvisionalRangeFails` |
| `CachedReads` | Open-in-view: an absence, then a global transaction | `CachedEntityTest#globalTransactionAfterARangeThatMissedAnEntityRollsBack` |
| `ScanValidator`, `QueryConfirmer` | Keeping later writers from failing those writes | None; `LaterWriterTest` uses the opt-out |

One scope per thread instead would make every checkout wait for the reports of earlier requests. Fully decided queries no longer enter any scope or background check.
