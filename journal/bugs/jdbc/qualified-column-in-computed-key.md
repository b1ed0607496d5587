# MySQL: a key from a qualified column failed with 42S02

**Found by** a model, testing the real system (fixes20).

**Symptom.** `INSERT INTO pair SET amount = 3, id = pair.amount + 1` failed with "Unknown table 'pair'".

**Cause.** Without `RETURNING`, a separate query evaluates the key, and the new row is not in its scope. The manual excludes such keys, but only the error for an unqualified column became the refusal.

**Fix.** The error for the table's own name as a qualifier becomes the same 0A000, before any change. The statement is still not supported.

**Test.** `ComputedKeyTest`.
