# An instance stopped for 30 s after a database restart

**Found by** a model, on PostgreSQL under REPEATABLE READ with twice as many threads as connections. Release 0.4 has it too.

**Symptom.** Every pooled connection belonged to a statement in `OutsideCatalogReader`. Those waited for phase two's connection, and phase two waited for the pool, until HikariCP's timeout.

**Cause**, from the code. A borrower of [`ReservingPool`](phase-two-loses-its-pool-slot.md) yielded only once. While a server stops, the pool still lends dead connections, so the borrowers yield those, and then keep the new ones.

**Fix.** A borrower yields again whenever phase two has got a connection and needs another. Phase two can still lose a race for the pool, for example to unwrapped code.
So a catalog read fails with 08001 once phase two has had no connection for 3 s and the pool has lent none, which frees the caller's connection.

**Test.** `LostPhaseTwoConnectionTest`.

**Cost.** None while phase two has its connection. Otherwise such a statement fails after 3 s instead of the pool's timeout.
