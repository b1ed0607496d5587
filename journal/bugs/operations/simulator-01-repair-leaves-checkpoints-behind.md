# After the repair of a lost move, the database stayed "ahead of the group's log"

**Found by** the simulator's combined run, which a model wrote. The limit on moves was a known issue.

**Symptom.** After a second recovery, `resources move` succeeded, and the new owner refused the right database for good. And a resource that had been through recoveries of two groups could not move.

**Cause.** A recovery raises a group's index to 32 times the Unix time, and a move keeps a resource's checkpoints continuous with an offset.
A repair continued from an outdated copy, below what a lost owner had stored. And a recovery added its jump of 3.8e18 to an offset that already held one.

**Fix.** From format version 5, the clock bounds every checkpoint of every group. A repair raises the offset to that bound, and a recovery drops an offset that is below it.
An offset above the bound, from release 0.4 or a clock that went back, stays as before. No smaller jump is known to exceed what the lost entries issued.

**Tests.** `ResourceMoveTest.resourceMovesAfterForcedRecoveriesOfThreeGroups` and `repairContinuesAboveTheCheckpointsOfALostOwner`.

**Cost.** A repair now depends on the leader's clock, as a recovery does.
