# Behind PgBouncer, an outdated server got writes

**Found by.** A model, testing the real system (operator/02).

**Symptom.** PgBouncer was reloaded with a server that lacked 19 commits. Local writes committed there without an end, and so did the first
global ones.

**Cause.** A connection's server was cached for the life of the driver's connection.

**Fix.** The cache is trusted only if the id of the handshake is the server's own, and the driver cannot reconnect. Any other connection is
identified inside each writing transaction, just before its commit, which costs a round trip. Phase two does the same, and the store of
actions checks before and after each statement. The leader also refuses the lock checks of another server.

A check before the transaction would race the pooler, and one at its start would take PostgreSQL's snapshot early.

**Test.** `DatabaseMoveTest#writesFailOnceAPoolerHasChangedTheServer`.
