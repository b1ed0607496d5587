# After a rebind, a commit went to the previous database of the same server

**Found by** a model, testing release 0.4.

**Symptom.** On MySQL the previous schema got the write, and no loss was reported. On PostgreSQL the command was repeated forever.

**Cause.** Identifiers of prepared transactions are global to the server. A successful commit skipped the witness, and PostgreSQL's error for another database counted as transient.

**Fix.** Every commit reads its witness. That error means "not prepared here". The first attempt at this failed, because HikariCP closes a connection after SQLSTATE 0A000; the dialect now remembers the id for the repeated command.

**Tests.** `PreparedRebindTest#commitOfBranchInPreviousDatabaseIsParked`.

**Cost.** One query by primary key per commit, on the connection of phase two. Putting the schema into the identifier would save it, but instances of release 0.4 could not finish such branches.
