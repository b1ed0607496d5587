# The local transactions of a branch in the TypeScript SDK

Status: current.

## Problem

All clients of a branch share one PostgreSQL session. Release 0.4 let their queries interleave under one savepoint, and refused the rollbacks that it knew to be unsafe.
Testers found two that it did not know, and nothing compared the wrapper with `pg`.

## Options

| Option | Result |
|---|---|
| Keep the interleaving, and refuse more cases | A query of the pool sees and shares a local transaction's row locks. `Promise.all` of two transactions, which is ordinary with an ORM, stays refused |
| A lock from `BEGIN` to `COMMIT` | A local transaction that has only read could not await a query of the pool, which works in `pg` |
| A lock from the first statement that is not a plain query | Chosen. It is the rule of Java's prepared mode, and needs a scanner of statements |

Java fails at once if a thread would wait for itself. Node.js cannot tell whether the holder awaits the waiter, because sibling tasks share one asynchronous context.
So a wait fails when the holder has been idle for 2 s. A timeout from the start of the wait would also fail a long queue that makes progress.

The savepoint is set with a local transaction's first query, and released by the next client's. A failed query outside a local transaction fails the branch even if it only reads, unlike in Java: a savepoint for each would cost a round trip.

## Evidence

`conformance.test.ts` runs each scenario on the bare pool, in `runLocal` and in a global transaction, also with Drizzle, Knex and Kysely. Knex needed the callback form of `query`.
Its first version had a foreign server that could not connect, and only the expected reason of the rollback showed that.
Of its first 47 tests, 44 fail on release 0.4, some of them only because a converted `BEGIN` returned the command `SAVEPOINT`.

A committed local transaction has at most the two round trips for its savepoint that it had before.
