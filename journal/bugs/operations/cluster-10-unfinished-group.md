# An unfinished group counted as a quorum, and blocked a forced recovery

**Found by** a model that tested the real system (cluster/10 and cluster/14).

**Symptom.** After an interrupted `groups add`, the founder accepted a revoked certificate on its own authority, and `recover groups` refused the list that it had printed.

**Cause.** Both looked at every stored group, while the commands consider only the published ones.

**Fix.** Both omit groups beyond the published count.

**Test.** `RevocationTest.unfinishedGroupIsNoQuorumForRevocations`.
