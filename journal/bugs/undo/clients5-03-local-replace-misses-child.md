# A local REPLACE missed a child whose deletion was undone

**Found by** a model, testing the real system. The replaced parent then had one of its old children.

**Cause.** A replaced row with the same key is recorded as updated, which takes no lock on its referenced values. The server deletes it, and so cascades.

**Fix.** A replaced row of a table with children takes the locks of a delete.

**Test.** `ReferencedValueLockTest#localReplaceWaitsAndCascadesToTheRestoredChild`.
