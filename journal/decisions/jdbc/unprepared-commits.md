# Fewer statements in a PostgreSQL branch, and a function for unprepared commits

Status: current.

It supersedes two verdicts: that each insert evaluates the [publication condition](../undo/rejected-undos.md), and that PostgreSQL gets [no stored function](commit-preconditions.md) for its commit.

## Problem

Behind PgBouncer, the Spring checkout took 2.6 times the bare CPU on PostgreSQL (one run on 10 cores), and the goal is 2.2. With prepared statements it took 1.69, against a goal of 1.7.
In the server's log an unprepared undo insert took 0.6 ms, of which 0.45 were parsing and planning.

## Roofline

A JDBC program sent the checkout's SQL in shuffled variants, each with five sessions whose CPU came from `/proc/PID/schedstat`. PostgreSQL 15 ran with fsync on, over loopback, on a busy machine.
The figures are µs per checkout, trimmed means of one run each, without phase two. Differences under 60 µs are noise.

| Variant | Prepared | Unprepared |
|---|---|---|
| The bare SQL | 2,564 | 2,798 |
| The wrapper's SQL, as before | 3,588 | 6,373 |
| **The namespace check sets the idle timeout** | -38 | -173 |
| **No publication subquery in the five inserts** | -107 | -456 |
| **The record lock inside the undo insert** | -79 | Part of the next row |
| **The undo insert in a function** | +249 | -684 |
| The same in a procedure | | -761 |
| The publication subquery in a function | | -405 |
| No image query, which no undo permits | -63 | -229 |
| No code guard | +11 | -753 |
| No undo insert | -462 | -1,350 |

In a second unprepared run, the changes in bold together took the ratio from 2.54 to 2.09. That variant omits the publication subquery of two commits, which the function has in a cached plan.

## Decision

| Change | Why it is safe |
|---|---|
| In a database without publications, an insert with a code guard leaves that condition to the commit, as a batch did. The commit evaluates it once, as one of its preconditions | A later evaluation sees more DDL. The first transaction after a new publication is refused at its commit instead of at its insert |
| `quorate_lock_record` is the first conjunct of the commit's assertion | It still precedes the insert, and fails with the same error |
| If the driver prepares nothing, `quorate_commit_write` verifies the preconditions and inserts the record | The function is optional: after SQLSTATE 42883 or 42501 the transaction is replayed, and the instance uses the insert from then on. It fails unless the search path resolves its tables to those that the wrapper names |

A transaction whose writes are counted keeps the insert, because the count is in its `RETURNING` list.

## Not built

| Option | Reason |
|---|---|
| A procedure instead of the function | Its gain is within the noise, and proxies that parse SQL already know the wrapper's `SELECT` of a function |
| An epoch without the version of its event trigger, 300 µs unprepared | A disabled trigger would hide DDL again |
| One epoch check for the code guard and the table, 120 µs unprepared | The two can have different epochs |

**Tests.** `UnpreparedCommitTest`.
