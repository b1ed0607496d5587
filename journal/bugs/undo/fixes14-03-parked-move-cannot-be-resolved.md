# `recover resolve` refused the orders that were parked for it

**Found by.** A model, testing the [fix for renamed schemas](operator5-03-undo-in-schema-of-former-name.md) (fixes14/03), which had caused it.

**Symptom.** The conflict recommended `recover resolve`, which answered "has no orphaned undo record".

**Cause.** The command accepted only transactions without an order. The fix's test called `RecordRepair` directly, and so missed that.

**Fix.** It also accepts undo records whose order is parked, with the same check of the outcome. Their rows stay locked until `keep`.

**Regression.** The first version accepted every parked order. A model then found (fixes16/02) that a refused `rollback` replaced the conflict's digest, so
that the order's own `restore` parked again. Only orders that are parked because of their schemas are accepted now.

**Test.** `UndoRecordCommandsTest#orphanedRecordsAreShownAppliedAndDiscarded`, which runs the commands.
