# A gRPC message preceded the decision

**Found** by a model, testing the real system. 10 of 10 clients got "placed" from a transaction that rolled back.

**Cause.** Only the status was deferred. An asynchronous stub delivers a message without waiting for the status.

**Fix.** `DeferredStatusCall` queues the messages of an undecided initiator in order, and the status follows them.

**Test.** `GrpcPropagationTest.messageOfInitiatorFollowsItsCommit`

**Cost.** A transaction's messages wait in memory until its decision.
