# An isolation level leaked into the pool

**Found by** a model, testing the real system with Tomcat JDBC and Commons DBCP2 (clients6/01). The model that fixed it found the last two causes.

**Symptom.** After a READ COMMITTED method had waited for a global lock, two REPEATABLE READ deposits of 50 and 1 both succeeded, and the balance was 1.

**Cause.** A wait returns the physical connection, and Spring's reset reaches only the last one. The wrapper relied on the pool to reset the others, as HikariCP does.
It then reported the pool's default level to the next borrower, so Spring skipped its setter. A migration's connection kept READ COMMITTED likewise, and the getter also hid a level that SQL had set.

**Fix.** `Session.close` restores each property that a setter of `Connection` has changed, and closes the driver's connection if that fails. A migration's connection restores its level.
Once SQL has set a level on the data source, `getTransactionIsolation` asks the driver.

**Regression** (fixes20/01). That answer at first described only the current physical connection. Spring skipped its setter, and after a wait the transaction continued at a lower level and lost an update.
The reported level now applies to later physical connections too.

**Cost.** The round trips of the reset. HikariCP then skips its own.

**Test.** `PoolSettingsTest`.
