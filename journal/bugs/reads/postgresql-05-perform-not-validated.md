# Reads of PL/pgSQL expressions were not validated

**Found by.** A model, testing the running system.

**Symptom.** A shipment committed without a payment.

**Cause.** `FROM` counted only after `SELECT`, which `PERFORM`, `RETURN` and `IF` omit.

**Fix.** In a body with `BEGIN`, every `FROM` outside brackets names sources.

**Test.** `UndoneDependencyTest#resultThatDiffersFromRestoredRowsIsNeverStored` finds on the bare driver which writes change each query, and
undoes those under a reader.
