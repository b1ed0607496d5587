# What no recovery or failover can detect

Status: current.

A model reviewed the open issues of restores, failovers and revocations. In each, two histories give the deciding process the same input, and it must serve in the second. So a fix would have to give up that second case.

| Issue | The history in which it must serve | Expected failure |
|---|---|---|
| The old majority starts after a forced recovery | The third node has only crashed. Refusing would make every restart need all replicas | `ForcedRecoveryTest.oldMajorityElectsNoLeaderAfterAForcedRecovery` |
| The survivor of an abandoned recovery starts | No second recovery has run, and the other nodes are lost | `survivorOfAnAbandonedRecoveryElectsNoLeader` |
| [A recovery on a wrong clock](../../bugs/consensus/operator-06-abandoned-recovery-wins.md) | The recoveries ran in the other order | `laterRecoveryHasAHigherTermThanOneWithAFastClock` |
| [A restored volume without its witness file](lost-state-detection.md) | The node lost power at the time of the snapshot | `oneRestoredVolumeLosesNoCommittedEntry` |
| [A disconnected standby without a slot](../../bugs/reads/k10-durability-checked-once.md) | The primary has no standby | `DatabaseMoveTest.disconnectedStandbyWithoutSlotIsReported` |
| [A table is restored before `quorate_checkpoint`](../../bugs/jdbc/operator2-02-restore-in-place.md) | A migration has replaced that table. A marker table covered most dumps, and was removed for its side effects | `DatabaseAssumptionTest.tableThatIsRestoredWithoutTheCheckpointRefusesWrites` |
| [A node has missed the revocation of its peer](../../bugs/operations/operator3-07-missed-revocation.md) | That peer is valid, and the third node has failed. The command reports a failure | `RevocationTest.nodeThatReachesNoHolderOfARevocationRefusesTheRevokedPeer` |
| A forced recovery's survivor has missed a revocation | Nothing was revoked | `forcedRecoveryKeepsARevocationThatItsSurvivorHasMissed` |

The last could be avoided if every revocation needed all nodes. That was rejected on paper: the command already stores it on every reachable node, so it would only fail more often, and a recovery from an empty log or a backup would still lose it.

A second model read this table and refuted no row, but found two of them too strong. A missing witness file is undetectable only if a bare majority must serve. And a standby that was once connected could be remembered. Neither change was built.
