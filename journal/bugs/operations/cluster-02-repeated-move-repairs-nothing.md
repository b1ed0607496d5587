# Repeating a lost move did not repair the resource

**Found by** a model that tested the real system (cluster/02 and cluster/09).

**Symptom.** After two lost moves, or a move to a group that had to be added again, the command succeeded and every transaction still failed. The status was healthy.

**Cause.** A move raised the epoch by one, whatever the database had stored. Reusing the lost epoch also made the stored term count against a group with another log.

**Fix.** The leader remembers the epoch that instances present, reports it in the status, and the move skips past it. Instances that have seen the earlier log of a group that is added again still need a restart.

**Test.** `LostMoveTest.oneCommandRepairsTwoMovesThatEveryGroupHasLost`. Only the script covers the group that is added again.
