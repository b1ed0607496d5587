# `recover resolve` computed a generated column in another time zone

**Found by.** A model, testing the real system (operator6/04).

**Symptom.** On MariaDB, a restored row had another `DATE(sold_at)` than before its delete.

**Cause.** An undo wrote in the zone of its own data source, and the command's URL lacks the settings of the service's pool.

**Fix.** On MariaDB and MySQL, a record of a table with generated columns, zone-dependent checks or triggers has the pool's `time_zone`, and the undo writes in it. The mark is an entry of
an existing kind, so the format is unchanged. Earlier records have none, and the zone `SYSTEM` means that of the current server.

**Cost.** About 20 bytes and the table's name in each such record.

**Test.** `OperatorRepairTest#rollbackUsesTheTimeZoneOfTheBranch`.
