# Tests changed with gray failures and admission

| Test | Change | Reason |
|---|---|---|
| `LeaderBalanceTest#leadershipLeavesASlowNodeUntilItHasRecovered` | Now `leadershipLeavesASlowNodeUntilItsQuarantineHasEnded`, with the same delays | It required that nothing moves for 9 s, and a return within 12 s. It now requires that nothing moves for 0.9 s, a move within 5 s, and a return between 70 and 75 s |
| `RelayTest#everyMemberRelaysIfTheLinkToTheLeaderFails`, `failedLinksToMembersAreRetried` | A fifth node that is no member must relay too. The first is now `everyPeerRelays...` | Members alone do not suffice |
| `SimulationTest` | The same seeds draw from two more kinds of fault, and a blocked link is reported as failing | New faults |
