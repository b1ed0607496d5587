# `node remove` on a new cluster caused repeated elections

**Found by** a model, testing the real system (operator5, observation 7). The simulator confirmed the cause.

**Symptom.** A removal raised one group's term by up to 15, and one step took over 5 s.

**Cause.** A leader hands over its group before it is removed. In its first 10 s, a node transfers a group to the preferred member at once, and that could be the same node, before the command had found the new leader.

**Fix.** While a group has more voters than `replicas_per_group`, the balancer waits its usual 10 s.

**Cost.** After an interrupted command, that group is balanced later.

**Test.** `LeaderBalanceTest.startingNodesDoNotReturnAGroupToTheLeaderThatIsBeingRemoved`.
