# Replacing the DDL guard failed running statements

**Found by** a model, during an upgrade under load with `prepareThreshold=0`.

**Symptom.** A few writes failed with `XX000 could not open relation with OID` at each `quorate guard ddl`, and at the start of the first instance of 0.5 with a superuser's account.

**Cause.** The statement's check had resolved the name of the epoch sequence, and waited for the lock of the transaction that dropped it. The wrapper recognized only the errors of a guard that was already missing.

**Fix.** That error is a schema change too, so the transaction is replayed. Instances of 0.4 still get it, once for each replacement. Keeping the sequence would also need the functions that it calls to keep their ids, and the schema is created anew so that no other owner controls them.

**Test.** `CodeGuardTest.statementThatWaitsForTheReplacementOfTheEpochSucceeds`.
