# Flyway with its own URL could not create its schema

**Found by** a model, testing the real system. The guard for such a URL had caused it.

**Cause.** Creating a dialect fails without a default schema or database, and that failed the startup.

**Fix.** Such a connection has no resource of its own. Those of the service's pools are still guarded, once they exist.

**Test.** `MigrationAccountTest#migrationCreatesTheSchemaOfItsSearchPath` and `migrationWithoutDefaultDatabaseCreatesThatOfTheService`.
