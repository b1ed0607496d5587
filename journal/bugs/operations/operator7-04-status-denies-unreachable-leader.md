# `quorate status` reported no leader for a group that had one

**Found by** a model, testing the real system (operator7/04).

**Symptom.** Only the operator's host was cut off from the leader. The status was `unavailable`, while transactions committed.

**Cause.** Only a reachable replica in the role of leader counted.

**Fix.** For the state, the problems, the table and the exit status, an unreachable node leads if a majority of the voters follows it in the highest term.
Commands that send requests to leaders still wait for a reachable one, and `leader_node_id` in JSON is still that one.

**Cost.** After a leader's crash, the state is `degraded` until its followers notice.

**Test.** `UnreachableLeaderTest`.
