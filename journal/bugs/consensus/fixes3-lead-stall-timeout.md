# A past stall of a majority delayed the next failover by minutes

**Found by** a model that read the code; the simulator confirmed it.

**Symptom.** After the followers' disks had stalled for 60 s, a leader with a stalled disk kept its group for over a minute.

**Cause.** `CommitStallDetector` took any delay as normal, for ten times its length.

**Fix.** One delay at most doubles the timeout, and a leader forgets it after 10 s without a similar one. The cost is another election if disks that take seconds are used less often than that.

**Test.** `ElectionTest.earlierStallOfAMajorityDoesNotDelayFailover`.
