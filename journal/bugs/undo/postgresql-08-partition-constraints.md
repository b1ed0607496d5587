# Constraints of a partition got no locks

A model found it while testing the released programs. An undo cascaded to another transaction's committed payment, or was parked.

## Cause

The catalog read the indexes and foreign keys of the root only.

## Fix

A partition's unique index counts as a partial index of the root, so its values are locked in all partitions. A foreign key or an
exclusion constraint that names a partition refuses the tables at both ends. Treating such a key as the root's was rejected,
because it would record cascades in partitions that have none.

## Test

`PostgresqlUndoTest.constraintOfOnePartitionIsRefused` and `uniqueValueOfOnePartitionStaysLocked`.
