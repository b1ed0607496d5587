# `resources move` left an outdated copy, or dropped the copy in use

**Found by** the simulator's combined run, which a model wrote. A model that tested the real system found the outdated copy too (tester-operator/08).

**Symptom.** A resource moved from A to B and back, and B lost the second move. An instance that knew B failed with "lacks the resource's latest move", and the command changed nothing.
In other runs the source lost a move before any instance had reached the target. The command then dropped the source's copy with its live locks.

**Cause.** The command asked the other groups only if the owner was unconfirmed, and took the highest epoch for the latest copy.

**Fix.** It asks every group that has a leader, and keeps the copy that has stored the highest checkpoint. An instance also follows a group that names another owner of the same epoch.
It also updates a group that has lost an installation and is on no route. Outcomes for the resource circle between that group and its predecessor until then, and no instance shows that.

**Wrong guess.** The first version took any epoch that an instance had presented to a former owner as evidence of a loss. Instances present those after ordinary moves too, so 3% of the runs repaired without a loss.
`OnlyALossNeedsARepair` found that, and now only an epoch beyond the owner's counts.

**Test.** The combined runs of `SimulationTest`.

**Cost.** One request to each group for every move.
