# A recovered group served a resource that it had given away

**Found by** a model that tested the real system (cluster/01).

**Symptom.** An instance that had missed a move got a write lock from the former owner, and stored that group's checkpoint, which locked the real owner out.

**Cause.** An instance read its database's epoch only at startup, and a recovered leader granted locks before any claim.

**Fix.** Rule G6; see [the decision](../../decisions/coordinator/lost-moves.md).

**Test.** `ResourceMoveTest.recoveredGroupGrantsNothingBeforeAClaimOfItsOwnEpoch` and `LostMoveTest`.

**Cost.** One query for each claim. After a forced recovery, the first branches wait for one claim.
