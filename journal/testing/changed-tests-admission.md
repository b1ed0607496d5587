# Tests changed with gray failures and admission

| Test | Change | Reason |
|---|---|---|
| `LeaderBalanceTest#leadershipLeavesASlowNodeUntilItHasRecovered` | Now `leadershipLeavesASlowNodeUntilItsQuarantineHasEnded`, with the same delays | It required that nothing moves for 9 s, and a return within 12 s. It now requires that nothing moves for 0.9 s, a move within 5 s, and a return between 70 and 75 s |
| `RelayTest#everyMemberRelaysIfTheLinkToTheLeaderFails`, `failedLinksToMembersAreRetried` | A fifth node that is no member must relay too. The first is now `everyPeerRelays...` | Members alone do not suffice |
| `SimulationTest` | The same seeds draw from two more kinds of fault, and a blocked link is reported as failing | New faults |
| `GrayFailureTest#oneBusyNodeKeepsItsGroups` | A request costs the node 4 ms instead of 3 | With shorter batching waits, its check that the node is busy (a p99 over 100 ms) no longer held. The load is now higher |
| `ClientBacklogsTest`, `CompletionMeterTest` | Moved to the package `admission`, unchanged | Their classes moved |
| `ReplicaPlanTest` | Moved to the package `config`; it asserts the result of `tryRestoreReplicaCount` instead of the absence of an exception | `init` now uses the plan too |
| `GrayFailureTest#leadershipLeavesANodeWithHalfOfItsBandwidth` | Now `...WithAFractionOfItsBandwidth`. Its third seed became two cases with a quarter and a sixteenth | Only a lower bandwidth needs the followers' election |

## Second reading

`GrayFailureTest` lost seed 3 at half of the bandwidth without need. It passes, and is restored. `LeaderBalanceTest` asserts the documented quarantine with bounds on both sides,
the higher request cost keeps a precondition true, and the other changes are as strict.

## A backlog that shrinks

`ServiceAdmissionTest#shortStallNearTheCapacityCausesNoRefusal` and `overloadThatFollowsAStallIsRefusedWithVirtualThreads` are no longer expected to fail. Each runs its former seed and nine more.
The model now reports the length of its server's queue, as Tomcat and Jetty do.
