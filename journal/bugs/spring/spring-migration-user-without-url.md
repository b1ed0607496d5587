# A migration user without a URL failed the startup on Spring Boot 3.5

**Found by** a model, while it wrote `RollingMigrationTest`.

**Symptom.** `spring.flyway.user`, `spring.liquibase.user` or `spring.sql.init.username` gave "Unable to find suitable method for url".

**Cause.** `DataSourceBuilder.derivedFrom` reads the URL from `unwrap(DataSource.class)`, which was the starter's bean. Spring Boot 4 follows the bean's target instead.

**Fix.** The bean returns its pool to that caller alone. Returning it to all would let any code write without an undo. Getters for the URL would not do,
because the builder uses a getter only if there is a setter too. The derived data source is guarded like one with its own URL.

**Test.** `RollingMigrationTest#migrationUserNeedsNoUrl`.
