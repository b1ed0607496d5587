# A second stall of one disk stopped its groups for 16 s

Found by a model that tested the fix of raft/02 on the real system (fixes3/01).

**Symptom.** After a stall of 12 s, a second one with a failed link stopped the node's groups for 16 s instead of 1 s.

**Cause.** As a follower, the node learned its own stall as a normal write delay, although the other disks were committing.

**Fix.** `CommitStallDetector` ignores a write that is already committed. A delay during which the whole group commits nothing still lengthens the timeout.

**Test.** `ElectionTest.earlierDiskStallDoesNotDelayFailover`.
