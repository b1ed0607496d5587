# Concurrent reads applied a credit twice

**Found by.** A model, testing the running system.

**Symptom.** After a credit of 100 and two concurrent reads, a debit of 200 passed and the balance committed at -100. postgresql/01 repeats
it; mysql/06 needs only two connections.

**Cause.** A credit was deferred to the commit, and applied early for its own readers from a sum of undo records that were unlocked, or in
an old snapshot.

**Fix.** Deferral is deleted (004e1a5): a credit is an ordinary update under the write lock. Locking the row before the sum would have fixed
only READ COMMITTED. Phase two still applies stored deferred credits.

The cost: a credit waits for its row's undecided debits, and blocks the row until its decision. That includes a debit that adds to a second
reservable column. A rolled-back credit now has an undo that writes, so it fires a trigger that bypassing DDL has added meanwhile, as any
undone update does. The simulator and the memory participant still defer credits, which exercises the confirm order.

**Test.** `CreditEquivalenceTest#randomStatementsGiveResultsOfBareDriver`, which fails on bee8636 on all four databases. It has no
concurrent threads; it asserts that each credit is in the row before the commit.

**Measurement.** One pair of simultaneous runs of `black-box-check/run-locally --jpa` at 100 transfers/s, with its faults, on 32 cores with a
load average of about 110: bee8636 committed 3,682 transactions and d949bc1 2,829. That includes every fix between them; the share of credits
was not isolated.
