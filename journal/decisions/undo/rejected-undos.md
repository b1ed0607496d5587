# Undos that the server would reject

Status: current.

Five cases still parked or repeated an undo without any outside write. [Testing](../../testing/testing-refusals.md) later changed the rules for time checks and for batches.

## A check that is not immutable

A trial shows only that PostgreSQL accepts the old row now. Updates, debits and deletes under such a check are now refused at the local commit, which also covers cascades, unless `declareCheckSafe` names it.
`pg_depend` omits built-in functions such as `current_setting`, so the functions come from the parse tree. Matching the text would take Hibernate's `role IN ('USER')` for the keyword.

Two kinds stay accepted. Concatenations are `STABLE` only because they accept any type. A table's own comparison with the clock, such as `created_at <= now()`, is evaluated 100 years ahead in
the row image. A periodic part of the time defeats that, and is refused. The new test found an older bug there: the literal `'now()'` was rewritten too, and every write to its table failed with a syntax error.

Reusing `declareFunctionSafe` was rejected: it promises that a function writes nothing, and has no name for a cast.

## A trial that cannot run

It was omitted beside code that is declared safe, or without the privileges of the undo. The write is now refused, unless the constraints in question are declared safe.

## A new publication

Its DDL conflicts with no lock of a write. Adding it to `quorate_verify_table` would cost nothing per statement, but instances of release 0.3 compute that function's fingerprint themselves, and would fail.
So each insert of a branch evaluates a condition in its `RETURNING` list: that `pg_publication` is empty, or else a hash of the publications and the replica identity. A driver batch sends it
with the leading statements, which is one more round trip if it has no others. The CPU cost was not measured. Move it into that function when its definition may change.
In a database without publications, [the commit now evaluates it](../jdbc/unprepared-commits.md).
A publication that is created after the insert is an outside migration; the undo is repeated until the table has a replica identity.

## An invalid virtual value

The image query gives no warning, and a trial had deadlocked up to 39% of the branches. The undo now repeats a write that strict mode rejects with `IGNORE`, which needs no session state.
It then counts the rows with exactly the recorded values, because the usual verification skips tables without a key, and `IGNORE` would also truncate a stored column.

## An adopted orphan

Looking up every parent had raised an insert from 21-26 ms to 165-185 ms with 5 million unindexed children, and refusing unindexed keys would refuse the default schemas of ORMs. So a validated key is assumed to hold,
as PostgreSQL assumes. Under any other key, the sample now covers all children even without an index; before, a generated parent key was not looked up beyond 256 of them. That costs up to two scans per 10 s and instance.

## A Blob from RETURNING

This lead did not reproduce: MariaDB Connector/J 3.5.11 returns `byte[]` from `getObject`, which was copied and compared. A first test seemed to confirm it, but failed only because its write had waited and read the decided value.
For a driver that returns a `Blob`, a replay compared only the text, in which all invalid bytes are equal. It now compares a copy of the bytes.

**Tests.** `MutableCheckTest`, `RejectedUndoTest`, `AdoptedOrphanTest`, `ReturnedBlobTest`.
