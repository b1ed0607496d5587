# The relay between leaders used a member that could not deliver

**Found by** a model that tested the real system (raft/06).

**Symptom.** In a partial split of five nodes, one pair of groups committed nothing.

**Cause.** The sender stopped at the first member that it could reach itself.

**Fix.** Every member relays. With five replicas that triples these messages while a link fails.

Superseded by [gray-failures.md](../../decisions/operations/gray-failures.md): every peer relays.

**Test.** `RelayTest.everyPeerRelaysIfTheLinkToTheLeaderFails`.
