# The amounts and marks of waiting requests were not counted

**Found by** a model that tested the real system (input/02 and input/04).

**Symptom.** Twelve waiting requests passed the size check of a move with 38 MB, which stopped nodes for good. Fifty ended nodes with `OutOfMemoryError`.

**Cause.** A waiter's estimate had only its keys.

**Fix.** It also has the marks and amounts that its grant will hold.

**Test.** `ResourceMoveTest.amountsOfWaitingRequestsCountAgainstTheLimitOfAMove`. The script of input/04 passes. That of input/02 never reached its move on the machine of the fix, also with release 0.4, because the node closed the sender's connection first.

**The script's closed connection.** On two busy processors, the sender got a redirect after its first request of 100,000 amounts, and the group had a new term. A node's first such request took 290 ms without that contention, and later ones 50 ms.
A node closes its connections when it stops leading, and the script's sender does not reconnect, unlike the real client. Without an election the unchanged script passes, and so does a copy whose sender starts again.
That one request of the largest size can cost a cold, busy leader its term is not fixed.
