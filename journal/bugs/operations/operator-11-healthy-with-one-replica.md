# A group with one replica of three was healthy

**Found by** a model, testing (operator/11), after a forced recovery from an empty log.

**Cause.** The status and the alert compared the voters with the current membership, never with `replicas_per_group`.

**Fix.** Each node reports that setting. A smaller group is `degraded` with the advice to rebalance, and `quorate_missing_voters` fires `QuorateReplicaMissing`.
The cost is one more field in a node's status.

**Test.** `MonitoringTest.groupWithFewerReplicasThanConfiguredIsDegradedUntilARebalance`.
