# Fewer statements in a SQLite branch

Status: current.

This continues [sqlite-service-cpu.md](../../measurements/sqlite-service-cpu.md). **A branch with its phase two costs 15% less than at 156da38d, and 12% less than in release 0.4.** It remains about three times its floor.

## Problem

At 4,500 checkouts/s and scale 0.25, on 10 cores over loopback with `synchronous=NORMAL`, the services took 830 µs per checkout at 156da38d. The wrapper and SQLite were 68% of that.

| Part | Share of the services |
|---|---|
| `COMMIT`, of which about 8 are its `pwrite` calls | 13.1% |
| The undo insert | 6.0% |
| The schema version, by three statements | 5.4% |
| `BEGIN IMMEDIATE` | 3.7% |
| The before image; the update; the insert with `RETURNING` | 3.4%; 1.5%; 2.6% |
| The checkpoint query | 2.4% |
| The `BEGIN` that the driver tries after each statement without rows, contained in the rows above | 1.9% |
| Phase two | 8.2% |
| The stack inspection | 2.1% |
| Other Java code | 20% |

## Method

One thread runs the checkout's statements on eight databases with three instances each, against a stub coordinator. Each branch parks its virtual thread for its grant, 3% are undone, and a batch has 60 commits.
Alone, that takes 40 to 60 µs per branch, which is a third of the cost in a run, and varies by 30% on a busy machine.

**So the variants warm up separately, and then take turns on one core after each branch.** They evict each other's caches, which raises the cost to 110 to 150 µs, as in a run. They also share the noise: equal builds differ by 1 to 3%.
Only figures of one such comparison are comparable. A warm loop had shown 0.3 to 0.6 µs for three of the changes below, which is why they were rejected earlier.

## What the fixes of release 0.5 had cost

| Per branch | 56d60d96 | 156da38d | Now |
|---|---|---|---|
| Statements of an update; of an insert | 9; 8 | 9; 8 | 7; 6 |
| Commits of a phase-two batch | 2 or 3 | 2 or 3 | 1 |
| Record of an update; of an insert (bytes) | 68; 60 | 116; 60 | 73; 60 |
| `write` calls, with phase two and WAL checkpoints | 7.3 to 7.5 | 7.9 to 8.1 | 7.2 to 7.3 |
| Bytes written | 4,100 | 4,400 | 4,000 |
| Bytes allocated, with the harness's own | 21,500 | 22,700 | 18,000 |
| CPU, relative | 0.97 | 1 | 0.85 |
| The same in the interpreter | 0.94 | 1 | 0.83 |

The benchmark disables the driver's query of the generated key. With that default left on, one comparison had 211 µs for 56d60d96, 221 for 156da38d and 157 now. Without it, it had 190 for 56d60d96 and 162 now.

The fixes added no statement and no commit. The [column identities](../migrations/column-identities.md) repeated the table and its columns in each record, and larger records split more pages of the undo table.

## Changes

| Change | Why its guarantee holds | Gain |
|---|---|---|
| Without type names, the identities reuse the row's layout. They are empty if the layout has all columns | The undo compares the same identities. Release 0.4 reads them as a type name, of which SQLite has none to compare | 48 bytes become 5 for a delete or a table without other columns, and otherwise about 18 |
| The undo insert verifies the checkpoint, as on the servers | The transaction holds the write lock. After a failure, the separate query finds the cause | One statement |
| `PRAGMA foreign_keys`, which SQLite compiles at every execution, is read only if the schema contains `REFERENCES` | The setting affects nothing else, and a new key changes the schema cookie | One statement, **and none in a schema with foreign keys** |
| The driver's `BEGIN` and its query of the generated key are suspended during each statement of a write transaction | They are enabled whenever other code can call the driver. With `explicitReadOnly`, nothing is suspended | Four or five steps of SQLite. The benchmark already disabled the key query, which is on by default |
| These four together | | 148.2 to 130.1 µs, and 101.8 to 91.4; not separated |
| An insert whose parameters determine its row has no `RETURNING` | The schema version precedes it, and an update's image is computed by the same conversion. A [repeated column](../../bugs/undo/sqlite-insert-repeats-a-column.md) needed an exception | 159.5 to 155.2 µs |
| SQL is composed once per plan, the commit lists its rows once, and a record is encoded into one array | | 114.6 to 112.1 µs, and 3,100 bytes. It applies to all databases |
| A table and a plan keep what each write had searched for | | 128.4 and 124.5 to 125.1 and 123.9 µs, and in another comparison none; 2% in the interpreter. It applies to all databases |
| A batch's first transaction stores its later checkpoint | See below | One or two commits per batch, each with a sync under `synchronous=FULL`; under 1% otherwise |

A batch needs one checkpoint before its deletions and one after its undos. A transaction that has all orders and the later checkpoint satisfies both, and its commit fails on a wrong database.
`BatchCheckpoints` falls back to separate commits if that transaction rolls back, if the term must rise, or if the batch has barriers. On the servers, a paused instance would hold the checkpoint's row, so nothing changes there.

`SqliteStatementCountTest` pins the statements, the record's size and the shared commit.

With the stub, release 0.4 undid 200 records of this code without a conflict, and this code undid those of 0.4 and of 156da38d.

## Whole runs

`checkout.toml --rate 17000 --duration 54` on 32 cores over loopback, with the coordinators' fsync on and `synchronous=NORMAL`. bf2ffa68 alternated with a copy that had only these changes, which are 05881bff, 9c06cd47, f6b83cb6 and a6cc8f86.
Every run committed all eligible checkouts, and none had a safety violation.

| Seed | CPU of the services and the load (µs per checkout) | Total CPU (µs) | p50 (ms) | p99 (ms) | Steal (s) |
|---|---|---|---|---|---|
| 48310 | 945 to 862 | 1,356 to 1,305 | 65.0 to 40.4 | 161 to 82 | 136; 88 |
| 48311 | 977 to 889 | 1,452 to 1,385 | 29.0 to 21.5 | 61 to 39 | 8; 5 |
| 48312 | 971 to 874 | 1,452 to 1,352 | 25.8 to 26.3 | 52 to 48 | 12; 32 |

So the services need about 9% less, and the machine 4 to 7%. No `--saturate` run separates these changes from others.

In four pairs of short runs of `scripts/bench-checkout --parts counts` on a busy machine, the round trips were 20.6, 21.5, 21.4 and 20.8 before, and 24.0, 21.4, 20.2 and 20.2 after. The waits were 6.6 to 6.8, and 6.6 to 6.9.
I did not trace the 24.0. The changes add no statement on a server, and `RoundTripTest` and `CheckoutDatabaseCostTest` pass unchanged.

## Tried without a gain

| Option of the benchmark | Result |
|---|---|
| Compact object headers | 12% fewer bytes allocated, and 2% more CPU in one comparison and 2% less in another. **So allocation is not the cost** |
| `MaxInlineLevel=5`; `InlineSmallCode=800` with `FreqInlineSize=100` | 5% and 8% slower. Less compiled code does not help with cold caches either |
| `mmap_size` | 2% slower |
| Pages of 2 KiB | 2.5% faster with 5.4 `write` calls, for 17 to 38% more bytes on the disk that the coordinators sync to. Not adopted |

I expected 10% from the Java changes, and got 3 to 4%. The profile names single methods with up to 1% each, but removing them gains less. My guess is that the stall of a cache miss moves to the next use of that data.

## What stands in the way

| Share of the services, after the changes | Cost | Why it stays |
|---|---|---|
| 12% | `COMMIT` | SQLite writes each page with two system calls. Two pages are the floor, and page splits add most of a third |
| 6% | The undo insert | Each group's ids form an insertion point inside the tree, where SQLite rebalances three pages. Another key would need a second index |
| 6% | `BEGIN IMMEDIATE` and two statements for the schema version | JDBC does not show that SQLite has compiled a statement again, which would replace both |
| 8% | Phase two | A third of it is the 3% of undos, whose code is always cold |
| 2.5% | The stack inspection | Nothing else shows a dependent stage |
| about 22% | Other Java code of the wrapper | No class has over 1.6%. A separate path for keyed writes would be a second copy of the rules |

Branches cannot share a commit: an instance has one branch every 5 ms, and a transaction would have to outlast the return of its connection.
