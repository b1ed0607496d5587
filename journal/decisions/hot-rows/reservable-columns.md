# Reservable columns in the JDBC wrapper

Status: partly superseded by [Debits and credits of one row commute](escrow.md).

**Problem.** A write lock lasts from the grant to the decision, about 4 ms, so one row commits about
250 times per second, and a flash sale offers 5,000.

**Decision.** As designed: a debit applies at once under a reservation, with the bound added to its
WHERE clause, and a credit is only recorded until the commit. It is off unless declared, because a
transaction no longer reads its own credit.

## Choices

**A debit below the bound is an error (23514), not a count of 0.** An application without a guard of
its own rarely checks the count, and would sell stock that it did not get. Telling the two apart
costs one query, on the rejected path only.

**Applying a credit early appends to the undo record.** A write lock must first apply its
transaction's credits, which may be in another branch's record. Rewriting that record would need
its row lock, and special care at savepoints and replays. Instead the branch records the applied
amount and a *negative* deferred one. A confirm sums the deferred amounts, and an undo reverts the
applied ones.

**Those records are read without a lock.** Under REPEATABLE READ, a locking read takes a gap lock at
the end of the undo table's index, where every new record goes, so two writers would deadlock. A
credit that the snapshot misses is from a concurrent branch, and is ordered after the write.

**Any predicate that selects one row qualifies.** The first version required a primary key that the
parameters determine. A `VARCHAR` key on MySQL has no such lock key, so exactly the typical SKU
would have taken the write lock without notice.

**Auto-updated columns are restored but not compared**, since a debit changes them unrecorded.

## Statements that assign more

With `updated_at = now(3)` added, a flash sale's debit silently took the write lock and sold 11/s instead of 118/s.

**Other numbers may only grow.** Then no order of undos takes one below its starting value, and it needs no declared bound. If it is itself reservable, its
credit is subtracted again under the same row lock and deferred, which costs a round trip and needs no rewriting of the SET list.

**Only modification times may stay.** Restoring one is impossible in general: after two debits, the second's before image is the first's undone time. Keeping any
timestamp would be wrong for `expires_at` or `last_withdrawal_at`, so the column must also have a conventional name.

## Reading one's own credit

"A transaction no longer reads its own credit" lost money: a credit of 50, a read and a save of the entity left 100 instead of 150.
Adding the credit to results would need a query engine for predicates, aggregates and views. So a statement that may observe a credit applies it first, under
the write lock. The credit may be in another instance's branch, so this needs a query of the undo table. A debit whose only use of the counter is a guard such
as `quantity >= ?` skips that query unless it matches no row: a credit cannot turn its success into a failure.

## What an independent trial found

- A credit with an undeclared `version = version + 1` advanced the version at once and the amount later, so a save in between passed its check and
  lost the credit. A credit with an addition to an undeclared column now takes the write lock.
- Readers of `frozen` in `cents = cents - 30, frozen = frozen + 30` did not depend on the debit, although only `cents` was declared. Such a debit now has ordinary marks.
- With one thread, a load and save directly after a committed credit overwrote it: 100 instead of 300. A confirm changes a row after the decision, as an undo does, so it
  now makes reads of its counter marks stale. Doing so for all its marks would have failed readers of unrelated rows; a prefix of the hash tells them apart without a new log field.
