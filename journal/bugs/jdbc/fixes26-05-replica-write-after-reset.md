# A reset of `transaction_read_only` let a replica's function write

**Found by** a model, testing the real system (fixes26/05).

**Symptom.** After `RESET` or `set_config` of that setting, a function's write on an unwrapped PostgreSQL 15 connection survived the rollback.

**Cause.** That server accepts the reset in a read-only transaction, and the guard knew only `SET`.

**Fix.** `ReplicaStatements` refuses both forms, also with a comment or a string prefix, which the first pattern missed (fixes31/05). It reads the statement's text, so it misses a reset in a routine's body or with a computed name.

**Test.** `ReplicaWriteTest.scriptThatEndsTheReadOnlyTransactionIsRefused`. `resetByComputedNameLeavesNoWrite` is expected to fail.

Closed in release 0.4: a global transaction runs no statement on that connection. See [outage-reads.md](../../decisions/reads/outage-reads.md#replicas).
