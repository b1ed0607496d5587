# An event deadlocks the pool with open-in-view

**Found by** a model, testing the real system. With Spring Boot's defaults and 12 clients, 8 of 24 checkouts succeeded, and the slowest took 43 s.

**Cause.** The request's entity manager keeps its connection, and an event outside a local transaction borrowed a second one.

**Fix.** `NewEvent` uses a connection that Hibernate or Spring holds outside a transaction. Disconnecting the session instead would close its open results. For actions, see [action-exhausts-pool.md](action-exhausts-pool.md).

**Test.** `EventTransactionTest.eventUsesTheConnectionOfTheRequestsEntityManager`.

**Cost.** None; it saves a borrow.
