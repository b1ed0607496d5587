# `recover groups` reset groups that had a leader

Found by two models, testing: operator/01, and operator2/03 for the TLS failure.

**Symptom.** After `node add`, or with a revoked operator certificate, the command recovered groups with an intact majority. Their replicas discarded a confirmed commit.

**Cause.** It asked only the addresses in the node's own file, and took every failure to answer for "no leader".

**Fix.** `RecoveryEvidence` collects answers from the configured, stored, seed and learned addresses. Only a refused connection counts as a stopped node. After any other
failure the operator must name the address with `--down`. A group whose running voters could elect a leader is refused too. Cost: a lost machine usually times out, so most real recoveries need `--down`.

**Test.** `OperatorCommandsTest.recoveryNeedsEvidenceThatGroupHasNoLeader`.
