# A move was acknowledged without an installation

**Found by** a model that tested the real system (operator/01).

**Symptom.** A source had lost a move that no instance had used. The next move to the same target dropped the resource's locks and undos.

**Cause.** The source froze into the same epoch again, which the target took for a duplicate.

**Fix.** The command reads the target's epoch first, and skips past it.

**Test.** `LostMoveTest.moveThatNoInstanceHasUsedDoesNotReplaceALaterOne`.
