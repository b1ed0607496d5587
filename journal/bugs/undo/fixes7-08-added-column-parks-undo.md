# An added column parked the undo of rows without a key

**Found by.** A model that tested the real system. A transaction inserted a parent and a cascading child, and the child table then got a column.

**Cause.** `CascadeCheck` padded the recorded row with NULL, so the transaction's own child looked like another writer's. Likewise, `KeylessPlan` counted
rows per layout, so undoing a branch after the DDL did not change the counts for a branch before it.

**Fix.** Both compare a row by the columns of each recorded layout.

**Test.** `AddedColumnTest`.
