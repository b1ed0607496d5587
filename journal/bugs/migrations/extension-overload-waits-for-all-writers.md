# With `citext`, every Liquibase changeset waited for all writers

**Found by** a model that tested the real system.

**Cause.** Liquibase calls `MAX` on its own table. `citext` overloads that name, and any function outside `pg_catalog` counted as reading any table.

**Fix.** A function of an extension does not count if it is immutable, including the steps of an aggregate, or if it is compiled and overloads a built-in one, as `gen_random_uuid` of `pgcrypto` does.
An application's own function still counts, because a wrong `IMMUTABLE` is common there. Analyzing the bodies was rejected: a compiled one has none.

**Test.** `HarmlessMigrationTest#overloadOfExtensionDoesNotWait`.
