# A node that had missed a revocation obeyed the certificate

**Found by** a model, testing (operator3/07): a node that was cut off stored a revoked operator's revocation of a service, and spread it later.
The fix of stress/06 had also left a restarted node reading from a revoked peer until the first list arrived.

**Cause.** The list counted as current forever once it had been, and peers were exempt because the list comes from them.

**Fix.** Each change by an operator first fetches a majority's revocations, under a random id. A lease was rejected without a run: a paused node would renew it from buffered gossip.
A starting node delays incoming peers, except certificates that it has met on its own connections. Refusing them would deadlock a restart of all nodes.

**Cost.** With TLS, one broadcast per change, and 500 ms without a majority. A restarted node whose reachable peers have all moved waits 10 s.

## Failing closed

That left three cases. A cut-off node showed its status. A group's leader sufficed, although its quorum could lack the revocation. And a revoked peer was accepted.

**Fix.** Every operator's and monitor's request now fetches the revocations. Instead of a leader, the query needs a quorum of a group, and the command confirms only once every such quorum has a holder.

**Peers.** A node that hears only the holder of a stolen node key has the same input as one whose other peer has failed, and the thief's answer completes its majority. No check on that node can separate the two.
So the revocation of a node's certificate is confirmed only by all other nodes. It takes effect on the reachable ones regardless; until the command succeeds, the named ones can accept the peer.
Refusing every peer that has not answered at its known address was rejected without a run: it stops a cluster whose nodes have moved, and a stolen key has usually answered there before.

**Cost.** With TLS, one broadcast per status request or scrape. A node without a majority and without a group's quorum has no status, console or metrics, and refuses after 1.5 s.
The command fails while a group lacks its quorum. [Services](../consensus/revoked-service-until-gossip.md) were fixed later.

**Tests.** `RevocationTest.nodeWithoutAMajorityMakesNoChange`, `nodeWithoutAMajorityShowsNoStatus`, `revocationNeedsAMemberOfEveryQuorum` and `nodeThatMissedARevocationReadsNothingFromTheRevokedPeer`.
`nodeThatReachesNoHolderOfARevocationRefusesTheRevokedPeer` is expected to fail.
