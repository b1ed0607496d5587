# The amounts and marks of waiting requests were not counted

**Found by** a model that tested the real system (input/02 and input/04).

**Symptom.** Twelve waiting requests passed the size check of a move with 38 MB, which stopped nodes for good. Fifty ended nodes with `OutOfMemoryError`.

**Cause.** A waiter's estimate had only its keys.

**Fix.** It also has the marks and amounts that its grant will hold.

**Test.** `ResourceMoveTest.amountsOfWaitingRequestsCountAgainstTheLimitOfAMove`. The script of input/04 passes. That of input/02 never reached its move on the machine of the fix, also with release 0.4, because the node closed the sender's connection first.
