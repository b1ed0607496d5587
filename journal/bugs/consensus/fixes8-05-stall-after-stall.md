# A disk stall soon after a stall of all disks stopped its groups for 16 s

**Found by** a model, testing the real system.

**Symptom.** With one of its links cut, a leader whose disk stalled again kept leading for 16 s.

**Cause.** It doubles the longest recent delay, so that disks that are merely slow cause few elections.

**Fix.** The leader times the replication of one entry after another. If its followers store them within half a second while its own disk stalls, it steps down after one second.
It does so once until its timeout is back at the minimum, because the balancer can return the group to a disk that is merely slow.

**Failed attempt.** Any follower that was ahead of the leader's disk counted as fast. Two equally slow disks with staggered fsyncs then caused a late election.

**Cost.** One more election if the leader has the only slow disk and a node is down.

**A third stall,** after the same node led again, still took 16.4 s in the simulator. The single early step-down is now a timeout that doubles at each use: 1, 2, 4 s, as without the stall of all disks.
It cannot stay at one second, because a disk that is merely slow would then cause elections forever. Such a disk costs one election per doubling.

**One lucky sample.** Two equally slow disks had an election after 137 s, which another order of messages at startup exposed. An entry had joined a 3 s write near its end, and the followers
seemed fast. Timing only entries that are new at a tick was not enough; three consecutive samples must now be fast too.

**Tests.** `ElectionTest.recentStallOfAllDisksDoesNotDelayFailover` and `secondStallOfALeader*`. `electionsEndWithSlowDisksWhileANodeIsDown` and `electionsEndIfLeadershipReturnsToTheOnlySlowDisk` guard slow disks.
