# A leader handed its group to a node that had just failed

**Found by** a model, when `ClusterTest.stoppingLeaderHandsOverFirst` failed.

**Symptom.** In 1 of 250 repetitions, the stopping leader stepped down and no election began.

**Cause.** A follower counts as reachable for 250 ms after its last response, and could be the target. The simulator shows that; for the real failure it is inferred.

**Fix.** A transfer completes only after the target has answered a later request, and a target that becomes unreachable is replaced. An idle group's transfer can take one heartbeat longer. 250 repetitions then passed, which is weak evidence at that rate.

**Test.** `ElectionTest.leaderDoesNotStepDownForATargetThatHasJustFailed`.
