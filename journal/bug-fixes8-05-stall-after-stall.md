# A disk stall soon after a stall of all disks stops its groups for 16 s

**Found by** a model, testing the real system.

**Symptom.** With one of its links cut, a leader whose disk stalled again kept leading for 16 s.

**Cause.** It doubles the longest recent delay, so that disks that are merely slow cause few elections.

**Fix.** Open, and not attempted. Applying the delay's expiry during the stall would shorten it to 10 s at most, but disks that need over 10 s would then never commit.

**Test.** `ElectionTest.recentStallOfAllDisksDoesNotDelayFailover` is expected to fail.
