# A read by a new index missed an undecided debit

**Found by** a model, testing the real system (operator7/05).

**Symptom.** After `CREATE INDEX ON stock (sku)`, a transaction read 95 by `sku` and committed it, and the debit's undo restored 100. After an index on `sold`, a guard used an undone addition.

**Cause.** Unlike other writes, a debit did not say for which indexes it had marks. And a guard assumed that nobody could have added to a column that is indexed now.

**Fix.** A debit has a table mark of its own with the hash of its index list, and a read of debits by an index matches other hashes, and every debit of release 0.2. A guard reads the addition marks of indexed columns too.

**Cost.** One more mark per debit. A read of unknown tables, as by dynamic SQL, matches every table mark, and so now waits for debits, which it missed before. Two transactions that each debit and then run such a read can deadlock.

**Test.** `RedefinedDebitTest`
