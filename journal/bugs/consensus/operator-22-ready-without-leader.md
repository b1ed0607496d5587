# `/ready` was 200 while a group had no leader

**Found by** a model, testing (operator/22), on nodes without a replica of that group.

**Cause.** They trusted the leader's last announcement, which never expires.

**Fix.** `ReadinessProbe` asks the announced leaders whether they lead. Periodic announcements were rejected, because they make idle traffic quadratic.

**Cost.** One connection per such leader and probe, shared by concurrent probes. A leader that takes over 1 s to answer gives 503.

**Test.** `MonitoringTest.nodeWithoutAReplicaIsNotReadyWhileTheGroupHasNoLeader`.
