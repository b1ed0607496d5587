# A closing client dropped its acknowledgements

**Found by** a model that read the code. A test with a mock cluster confirmed it.

**Symptom.** The last outcomes of each client stayed unacknowledged. Short-lived clients so displaced the really unknown ones from a group's 65,536.

**Cause.** An acknowledgement waits up to 500 ms for a frame, and `close` waited only for votes and decisions.

**Fix.** `close` sends them, and waits for the answer to a ping. The first version closed at once, but a node drops the queued frames of a closed connection.
A leader that fails, or has a long request queue, can still lose them, which only keeps an outcome longer.

**Cost.** `close` takes a round trip and up to 20 ms more, or about 200 ms if the leader is silent.

**Test.** `TransactionTest.closingClientAcknowledgesItsOutcomes`.
