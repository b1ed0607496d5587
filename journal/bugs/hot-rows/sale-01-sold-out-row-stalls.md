# A sold-out row never answered its buyers

**Found** by a model, testing the real system (sale/01 and K26). With 5,000 buyers per second, 10,000 transactions stayed open, each buyer waited for its timeout, and 6 to 9% of the other checkouts failed. On MySQL, the waiters of one row took the whole pool.

**Cause.** Each buyer took a reservation and a connection only in order to fail.

**Fix.** See [sold-out-rows.md](../../decisions/hot-rows/sold-out-rows.md).

**Test.** `FailedDebitTest.buyersOfASoldOutRowShareAnAttemptAndRequestNoReservation`

**Cost.** An uncontended debit enters and leaves one concurrent map. It sends nothing more. A failed debit without other holders runs one more query.
