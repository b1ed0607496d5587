# With loadbalance://, the wrapper's commit moved the connection

**Found by** a model that tested the fix in `journal/bugs/jdbc/clients5-07-failover-url-hides-lost-transaction.md` (fixes15/01 and 02).

**Symptom.** Without any fault, `LAST_INSERT_ID()` after an autocommit insert gave another row's key half the time. Phase two lost its settings, and failed its batches continually.

**Cause.** That fix committed by the driver's `commit()`, after which Connector/J picks another host, as it does after `rollback()`. Its test named one host twice, which the driver takes for one.

**Fix.** With a driver that can replace its session, `Session` sends `COMMIT` and `ROLLBACK` as SQL, also in phase two.

**Cost.** The wrapper's transactions do not rebalance a connection; the pool's new connections spread the load.

**Test.** `DriverFailoverTest.loadBalancedConnectionKeepsItsSessionInAutocommitMode`
