# A node that had missed a revocation obeyed the certificate

**Found by** a model, testing (operator3/07): a node that was cut off stored a revoked operator's revocation of a service, and spread it later.
The fix of stress/06 had also left a restarted node reading from a revoked peer until the first list arrived.

**Cause.** The list counted as current forever once it had been, and peers were exempt because the list comes from them.

**Fix.** Each change by an operator first fetches a majority's revocations, under a random id. A lease was rejected without a run: a paused node would renew it from buffered gossip.
A starting node delays incoming peers, except certificates that it has met on its own connections. Refusing them would deadlock a restart of all nodes.

**Cost.** With TLS, one broadcast per change, and 500 ms without a majority. A restarted node whose reachable peers have all moved waits 10 s.

**What no fix can do.** A node that reaches no holder of the revocation has the same input as one whose peers have failed without any revocation. The latter must report
`unavailable` to operators, serve groups that have a quorum, and accept a moved peer. So the script's check that the status is refused still fails.
Requiring every node to confirm a revocation would make it impossible just when a node is lost or stolen.

**Tests.** `RevocationTest.nodeWithoutAMajorityMakesNoChange` and `nodeThatMissedARevocationReadsNothingFromTheRevokedPeer`; `nodeWithoutAMajorityShowsNoStatus` is expected to fail.
