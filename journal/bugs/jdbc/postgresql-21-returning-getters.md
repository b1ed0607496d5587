# Getters on RETURNING rows shifted times

**Found by** a model, testing the real system.

**Symptom.** `getTimestamp` ignored its calendar, and an unread `money` column failed the write. The new test also found that `RETURNING *` was a syntax error on MariaDB.

**Cause.** The wrapper imitated the drivers' conversions.

**Fix.** The imitation is deleted. A query returns the buffered value in its type, and the driver's own getter reads it, at one round trip per conversion. Text, the driver's default object and integers need none. Retaining the driver's result was rejected: it ends with its statement or connection, and SQLite's blocks the commit.

**Test.** `DriverBehaviorPropertyTest.gettersOfReturnedRowsGiveTheSameValues`.
