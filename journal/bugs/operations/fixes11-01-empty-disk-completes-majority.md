# A node with an empty disk completed the majority for revocations

**Found by** a model, testing the real system (fixes11/01).

**Symptom.** Node 3 missed a revocation, node 2 lost its disk, and node 1 was down. Nodes 2 and 3 obeyed the revoked operator.

**Cause.** Every answering node counted, whatever it had forgotten.

**Fix.** A node answers a query, and counts for its own, only if one of its replicas votes or has halted, or if it has fetched the revocations and no replica is recovering.
That reuses Raft's detection of empty, copied and outdated disks, and needs no stored mark. A replica votes again only after messages that [the revocations precede](../consensus/revoked-service-until-gossip.md).
The second way to complete a start, from the directories of a majority, was removed.

**Cost.** With TLS, nodes that have lost a majority of their disks show no status, like a single survivor. A start takes one more round trip.

**Limit.** A block-level restore counts until a peer has revealed it to Raft.

**Test.** `RevocationTest.nodeThatLostARevocationCompletesNoMajority`.
