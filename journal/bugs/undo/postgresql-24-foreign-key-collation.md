# A child under another collation locked another value than its parent

**Found by** a model, testing the real system.

**Symptom.** A child committed under an undecided parent, whose undo was then parked.

**Cause.** The lock key is a hash under the collation of its argument. The lookup of cascaded children had the same mistake, and lost a child with another spelling.

**Fix.** Both apply the parent's nondeterministic collation to the child's column. That lookup cannot use the child's index, as for the server's own cascade.

**Test.** `LockCoverageTest.childWithOtherCollationLocksAndFollowsItsParent`.
