# A late copy of a keyed begin held its key for a whole timeout

**Found by** a model that tested the real system (core/01).

**Symptom.** After a partition, 5 and 9 of 12 retries failed with `LOCK_WAIT_TIMEOUT`, because a transaction that no caller knew held the key.

**Cause.** TCP retransmitted the begin on a closed connection, after the client had rolled back the transaction with its token. The leader had forgotten that token.

**Fix.** A keyed begin and its release carry the client's connection epoch. The leader remembers the latest epoch of 4,096 clients, and refuses an older keyed begin. The release is repeated for two minutes beyond the transaction's timeout.
Remembering decided tokens instead would cost memory for each transaction, and a client of release 0.4 repeats a begin with the same token.
The epochs are not logged, and this entry first claimed that a copy which reaches a new leader still holds the key. That was inferred from the coordinator alone, and is wrong.
A client sends requests only on a connection whose ping a leader has answered, and `GroupClients` serves a connection in one term only. So no later leader sees the copy, even on the same node.

**Test.** `BusinessKeyTest.lateCopyFromAnEarlierConnectionTakesNoKey`. `KeyedBeginTest.lateCopyAtANewLeaderTakesNoKey` delivers the copy to a node that leads again, and passed without any change.

**Cost.** One optional field in the request, and no change of the log.
