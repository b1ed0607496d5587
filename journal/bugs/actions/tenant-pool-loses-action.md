# On a tenant's pool, a try was neither confirmed nor cancelled

**Found by** a model, reading the code (testing-clients5.md). Another reproduced it.

**Symptom.** The pool selects the calling thread's schema, and a migration has created the store's tables in each schema. On PostgreSQL `executeTry` never returned: it kept repeating an update of its record.

**Cause.** `JdbcTccStore` did not qualify its tables. The record went to the tenant's schema, which has no term, and in which phase two does not look.

**Fix.** Every statement names the schema in which the store was opened, as those of the checkpoint already did.

**Test.** `TenantStoreTest`.
