# After a rebind to another name, orders wrote the previous database

**Found by.** A model, testing the real system (operator/16).

**Symptom.** `wallet` was restored as `wallet_copy` on the same server. Pending orders claimed their records in the copy, and changed the
rows of the original.

**Cause.** Records name their tables with the schema.

**Fix.** No branch may write another home schema. So if a record names a schema whose `quorate_resource` has this resource's name, that was
its home, and `FormerSchemas` substitutes the current one. Lock keys contain the schema too, so the data source gives out no connection
until those records are settled.

If the previous schema is not visible, the order is still parked as dropped: that case cannot be told from a dropped second schema. Storing
the home schema in each record would tell them apart, but instances of 0.2 could then read no record during a rolling upgrade.

A model that tested this fix found two gaps (fixes1/01, 02). The data source was not closed if the previous schema was invisible, so a
rolled-back credit was spent. A name that differed only in case counted as the home schema. Both are fixed.

Records now store their home schema: see [operator5/03](../undo/operator5-03-undo-in-schema-of-former-name.md).

**Test.** `DatabaseMoveTest#renamedSchemaIsNotUsedWhileItHasRecordsOfItsPreviousName`, `DatabaseMoveTest#undoIsAppliedToTheReboundCopyOfAnotherName`.
