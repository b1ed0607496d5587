# Getters of MariaDB's RETURNING changed values

**Found by** a model, testing the real system.

**Symptom.** `getInt` gave 1 for a `TINYINT(1)` of 5, and a `DATETIME` in a daylight saving gap moved by an hour.

**Cause.** Conversions started from the results of `getObject` and `getString`, which had lost that information.

**Fix.** They start from the text of the number and from the local date and time. In that time zone, `getTime` of a PostgreSQL `timestamptz` gives the same time of day on another date than the bare driver did. The probable cause is the difference between its text and binary formats; that is unchanged.

**Test.** `DriverBehaviorPropertyTest.gettersOfReturnedRowsGiveTheSameValues` and `gettersKeepADatetimeInAGapOfTheTimeZone`.
