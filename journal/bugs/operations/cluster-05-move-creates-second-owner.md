# A move after a forced recovery created a second owner

**Found by** a model that tested the real system (cluster/05).

**Symptom.** `resources move` moved the recovered group's outdated copy, and two groups granted the same write lock.

**Cause.** The command stopped at the first group that called itself the owner.

**Fix.** An unconfirmed owner makes the command ask every group; see [the decision](../../decisions/coordinator/lost-moves.md).

**Test.** `LostMoveTest.recoveredSourceIsRefusedAndTheMoveKeepsTheLocksOfTheOwner`.
