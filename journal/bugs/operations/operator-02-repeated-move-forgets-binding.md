# A repeated move let a replaced database take commits

**Found by** a model that tested the real system (operator/02).

**Symptom.** After the target had lost a move, the first claim bound the resource, even from the database that a rebind had replaced.

**Cause.** The source keeps no binding after the drop.

**Fix.** A resource without a binding refuses a database that has a checkpoint and an earlier epoch. Keeping the binding at the source was rejected, because its checkpoint offset needs the target's index. If the right database never stored the move's epoch, it is refused too, and the error names the rebind.

**Test.** `ResourceMoveTest.repeatedMoveRefusesADatabaseOfAnEarlierEpoch`.
