# A lock of the application did not prevent lost updates in prepared mode

**Found by** a model, when it ran the transfers of undo mode in prepared mode.

**Symptom.** 90 committed increments under `synchronized` gave a total of 45.

**Cause.** The lock ends with the local transaction, while the write is invisible until phase two.

**Fix.** It is partial. `LostUpdateCheck` refuses an update by key that would replace a value which has changed since the branch read it. [The decision](../../decisions/jdbc/prepared-lost-updates.md) has the options and what stays open.

**Tests.** `LostUpdateTest`, and the style with a lock of the application in `PreparedModeTest#concurrentTransfersBetweenBothModesAreExact`.

**Cost.** One round trip per such update.
