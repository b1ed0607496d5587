# Prepared mode dropped calls of `setSchema` and `setCatalog`

**Found by** a model, testing release 0.4.

**Symptom.** Later requests wrote into another tenant's schema. After `USE` in one Flyway migration, the next ran in the wrong database.

**Cause.** A setter was applied only before the next call, so a final reset never ran. One that equalled its predecessor was skipped, although SQL had changed the session since.

**Fix.** `SessionSettings` applies each call once, gives each logical connection of a branch its own settings, and restores the pool's at the end.

**Tests.** `SessionConformanceTest#resetOfSchemaTakesEffect`, `SessionConformanceTest#repeatedSelectionOfSchemaOverridesSql`.

**Cost.** On PostgreSQL, a borrow that calls `setSchema` reads the search path first, which is one round trip.
