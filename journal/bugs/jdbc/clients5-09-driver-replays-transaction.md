# The driver's transactionReplay broke commits and undos

**Found by** a model that cut connections at every request (clients5/09 and 12).

**Symptom.** With MariaDB's driver, a failover scheme and `transactionReplay=true`, one lost connection parked an undo, kept a rolled-back debit, or committed without an insert.

**Cause.** The driver repeats the statements on a new session without an error. Generated keys and row images can then differ from the undo record, and a statement that has committed can run again.

**Fix.** Such a connection is refused, at startup and when the pool opens it. The check of `journal/bugs/jdbc/clients5-07-failover-url-hides-lost-transaction.md` does not suffice, because the replay can include the statement that sets the marker.

**Test.** `DriverFailoverTest.transactionReplayIsRefused`
