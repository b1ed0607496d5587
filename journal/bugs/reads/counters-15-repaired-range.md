# A repaired range shows an undone delete, or half of a local transaction

**Found by** a model that tested release 0.4.

**Symptom.** A left join returned `10|null` for a paid order. A list totalled 50 instead of 60.

**Cause.** The repair lost the keys of joins, and took a row that a later snapshot lacked for an undone insert.

**Fix.** The repair is deleted, and [a pause](../../decisions/reads/busy-ranges.md) replaces it.

**Test.** `BusyTableReadTest`.

**Cost.** A later query under REPEATABLE READ that has met an undone insert now needs a new snapshot.
