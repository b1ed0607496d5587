# Statements that commit by themselves

Status: current.

## Problem

A local write is run, validated and then committed. MariaDB and MySQL commit `TRUNCATE` and `CREATE TABLE ... SELECT` at once, so the wrapper
only waited for the writers that it found beforehand. A branch that deleted a row after that wait got its undo after the `TRUNCATE`, and the row
came back. `EXECUTE`, an executable comment and a script could hide the same statements. A procedure with `ROLLBACK` was mistaken for one that had
committed, because both lose the wrapper's savepoint, so its later writes were not validated. All of this was found by reading.
`SelfCommittingStatementTest` inserts a writer directly after the coordinator's first answer.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| A table lock in the coordinator that every branch checks | Every write pays. And it expires: a client that is paused before its `TRUNCATE` would run it without the lock |
| A named lock in the database that the undo insert checks | Correct under pauses, but every branch pays, and one long statement stops all of them |
| An XA transaction, in which the server refuses any commit | Refuses `TRUNCATE` too, and cannot begin inside an open transaction |
| `LOCK TABLES ... READ` on a second connection during a copy | A migration that queues between the two connections hangs both, and no deadlock detector sees it |
| **`TRUNCATE`: `LOCK TABLES ... WRITE`, validate, run** | Chosen. Marks are granted before a local commit, so a validation under the lock is final. The lock lasts as long as the session |
| **Copy: fill a table of another name, validate, rename** | Chosen. It blocks no writer, and waits without locks. Dropping the real table after a failed validation would have shown it to others first |

`EXECUTE`, `EXECUTE IMMEDIATE`, `SET STATEMENT` and executable comments are resolved to the text that they run, and that is classified.
A script is now split whatever its verbs, up to a compound statement. What remains may commit, but is DDL.

The first analysis said that closing this gap needs the coordinator's table lock. It overlooked that the database can provide the exclusion
while the coordinator only answers a question. Branches pay nothing for the chosen design.
