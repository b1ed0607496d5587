# One unusable reservable column disabled the bounds of the others

**Found by** a model, with a `DECIMAL` on SQLite and a `double precision` on PostgreSQL.

**Symptom.** Global writes of the table were refused, as documented. But a local debit of another, valid column passed its bound, and did not advance the version.

**Cause.** Loading the table's definition threw the refusal. A local write takes a refusal of its plan to mean that it must run as written.

**Fix.** The unusable column is a refusal reason of the table, like a trigger that is not declared safe. Such a table is still captured for its other bounds.

**Test.** `UnusableCounterTest`.
