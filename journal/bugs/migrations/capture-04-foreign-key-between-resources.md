# A foreign key between two resources parked an undo

**Found by.** A model that tested release 0.4. One resource deleted a parent whose child the other had deleted undecidedly.

**Cause.** Reference locks belong to the resource of the writer, so they never met.

**Fix.** The writes whose undo depends on the other side are refused, and `quorate check` lists them. Locking in the other resource would need a branch there, and its credentials.

**Test.** `DifferingInstancesTest#writeIsRefusedIfItsUndoDependsOnARowOfAnotherResource`.

**Cost.** Such layouts lose global inserts of parents and deletes of children. The refusal needs an account that sees the other resource's tables, and follows its first start within 10 s.
