# After a silent reconnect, phase two lacked its settings

**Found by** a model, testing the real system with `jdbc:mariadb:sequential://`. The undo of a row with the key 0 or an invalid date was parked.

**Cause.** The driver replaces a lost session inside `isValid` or an autocommit statement, and does not restore `sql_mode`, the time zone or the lock timeouts.

**Fix.** If the driver can reconnect, each transaction of phase two compares these settings with those of its start. A difference fails the batch, whose repeat has a new connection.

**Cost.** One round trip per transaction of phase two, only with such a driver.

**Test.** `PhaseTwoReconnectTest`.
