# `ON UPDATE` times without a query

Status: current.

## Problem

An undo record needs the new value of an `ON UPDATE CURRENT_TIMESTAMP` column, so that the undo notices a later write (`journal/decisions/operations/sql-check.md`). MariaDB and MySQL
cannot return it from an update, so each branch read it back before its commit. In the Spring checkout that query took one round trip and 0.45 of MySQL's
4.9 ms per checkout (`performance_schema` CPU, 100 checkouts/s, a busy host). Even `SELECT DATABASE()` took 0.2 ms there, so a statement's existence costs more than its work.

## Options

Only the chosen one was built.

| Option | Result |
|---|---|
| Read the times inside the commit's procedure | It saves the round trip, and at most a third of the CPU. The procedure cannot edit the encoded record, so it needs a new stored format |
| Record only an upper bound of the time | A new format too, and the undo would miss a write that assigns an earlier time |
| Fix the update's clock with `SET_VAR(timestamp)` or `SET STATEMENT` | The value must be a literal, so no statement could stay prepared |
| **Read the clock with the before images, and assign it** | Chosen. No format changes, so it works beside release 0.3 |

## Decision

`UpdateClock` adds two expressions to the query that locks the rows, and one assignment to the update. The time is the start of that query. A bare update also
takes the time at which it begins, before it waits for row locks. On MariaDB such an update can now travel with its undo record.

The commit still reads the time back in these cases:

| Case | Reason |
|---|---|
| A selected row may not change | The server would keep its time |
| The statement assigns the column, even to itself | That disables the automatic value |
| The local time denotes another instant than the present one | It happens for an hour when daylight saving time ends. The query then returns NULL |
| The account lacks `UPDATE` on some column | The automatic value needs no privilege |
| The statement has a `SET_VAR` hint | It can change the time zone or the clock; see `journal/testing/testing-commit.md` |
| Several such columns, several keys, a join, a batch, an upsert or a reservation | Not built |

`UpdateTimeTest` compares the stored rows with those of the bare driver under a fixed clock, and `RoundTripTest` pins the count.
