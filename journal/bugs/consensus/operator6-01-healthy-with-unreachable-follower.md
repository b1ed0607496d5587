# The cluster was `healthy` with a follower that could not answer its leader

**Found by** a model, testing the real system (operator6/01).

**Symptom.** A restarted node could not open a connection to one peer, but received its heartbeats. `status` said `healthy` and `/ready` 200, and the next step of the rolling restart left the groups without a leader.

**Cause.** Both used only the follower's own role and leader.

**Fix.** The status also requires that the leader hears each member. In both, a follower counts only once the leader's requests repeat its clock id, which shows that a response of this process has arrived.

**Rejected without a run.** Asking every leader in each probe: one slow answer would make all nodes unready.

**Cost.** A follower that is silent for 250 ms makes the status `degraded`. `/ready` does not notice a link that becomes one-way later under the same leader; `status` does.

**Test.** `MonitoringTest.followerThatHearsItsLeaderButCannotAnswerIsNeitherHealthyNorReady`.
