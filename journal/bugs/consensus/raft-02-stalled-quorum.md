# A leader kept its group while nothing could commit

**Found by** a model that tested the real system (raft/02, core/09).

**Symptom.** With a failed link and a stalled disk, a connected healthy majority committed nothing.

**Cause.** A leader counted responses, not commits, and its followers refused pre-votes.

**Fix.** `CommitStallDetector` makes it step down after a second without a commit, and a replica with a stalled disk does not campaign. Two attempts did not end the elections when every fsync takes 3 s: doubling the timeout after each step-down, and then also learning it from the own disk. The cause was older: the transfer from a stalled disk had a fixed timeout. It now shares the adaptive one. The cost is an election when all disks stall together for over a second.

**Test.** `ElectionTest.leaderWhoseQuorumNeeds*` and `electionsEndWhenEveryFsyncTakes3Seconds`.
