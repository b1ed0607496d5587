# Local writers keep phase two from reconnecting

**Found by** a model, testing prepared mode of release 0.4.

**Symptom.** After a restart of PostgreSQL, all connections of the pool waited for a prepared branch's row, and that branch was never committed.

**Cause.** Phase two returned its lost connection, and queued for the next behind the writers that waited for it.

**Fix.** `ReservingPool`, in both modes. Phase two starts its borrow before it returns the lost connection. Until that borrow ends, every other borrower returns the connection that it gets.
Handing such a connection over directly was rejected, because a data source can configure it for the borrowing thread. Limiting the other borrowers would need the pool's size.

**Cost.** One volatile read for each borrow. During a replacement, a borrower waits for up to 2 s and borrows twice. Code that uses the pool without the wrapper does not yield.

**Test.** `PhaseTwoReservationTest`.
