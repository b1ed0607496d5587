# A keyed begin failed only after 6 s on the minority side

**Found by** a model, as a missed target. Other begins are refused within 1 s.

**Cause.** Only the request timeout ended a keyed begin without a leader.

**Fix.** It fails after the begin timeout if the client has no leader and suspects a majority of the group's replicas. Failing whenever there is no leader would turn a slow election into errors, because a keyed begin cannot move to another group.
The failure is the same `UNAVAILABLE` as before, which does not claim that nothing was logged. A logged begin has no handle, so it cannot commit, and the existing release rolls it back.

**Test.** `KeyedBeginTest.minoritySideRefusesWithinOneSecond` failed in all eight cases, in simulated time. `beginWaitsForAnElectionWhileAMajorityIsReachable` passes before and after. No real partition was run.

**Cost.** A keyed begin no longer outlasts an outage of a majority, or a pause of a sole node, of 0.7 to 6 s. Other begins never did.
