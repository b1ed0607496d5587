# A restarted node accepted a revoked certificate

**Found by** a model, testing (stress/06): a node that was down during a revocation answered the revoked operator's first request.

**Cause.** The node listened before any gossip arrived, and applied received revocations only at its next maintenance. The command returned before any node had stored one.

**Fix.** The command needs an fsync on a majority of the nodes. Gossip takes effect on receipt. `RevocationSync` refuses all but nodes and `/health`, retryably, until a majority's lists have arrived.

**Rejected.** Requiring a majority without exception would stop a group whose replicas are a minority of the nodes, and the survivor of a forced recovery.
So after 1 s the list of a hosted group's leader suffices. A plain timeout would let an isolated node accept the certificate.
The first version failed `OperatorCommandsTest`, which runs a command in that second, so commands now retry this refusal for 5 s.

**Limits.** A revocation is still missed, until a node that has it is reached, if that leader missed it too, or if a lost disk leaves the first majority without a copy.
A revoked node certificate is accepted until the list arrives, because the list comes from peers.

**Cost.** With TLS, a node that starts without a majority or a leader serves no `status`, console or metrics, and `recover groups` refuses until it is stopped. Revoking needs a majority of the nodes.

**Tests.** `RevocationTest.nodeThatMissedARevocationNeverAcceptsTheCertificate`, `revocationIsStoredWhenItIsConfirmed`.
