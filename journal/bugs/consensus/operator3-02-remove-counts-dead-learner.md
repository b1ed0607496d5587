# `node remove` left a group with two voters

**Found by** a model, testing the real system. K64 names the same cause for two concurrent commands.

**Symptom.** A repeated `node remove`, after the crash of the node that was to take a replica, removed a voter although its replacement was a stopped learner.

**Cause.** The command trusted its plan, which counted members and could be stale.

**Fix.** The leader refuses to remove a voter below `replicas_per_group`, and the plan replaces a stopped learner if it can. Two commands at once can still leave an extra voter, which is safe.

**Test.** `MembershipTest.leaderKeepsTheReplicaCountAgainstAStalePlan` and `removalDoesNotCountAStoppedLearner`, in `quorate-server`.
