# An instance refused a group's leader because of another group's term

**Found by** the simulator's combined run, which a model wrote, in seed 49018589.

**Symptom.** After the repair of a lost move, one instance found "no leader" in the former owner for good, so it never got the redirect.

**Cause.** The instance knew that group 2 owned epoch 2. A restore lost that move, and the repair ran before any instance had presented the epoch, so it gave epoch 2 to group 3.
The database stored group 3's term. The instance's next claim took that term for one of group 2, whose leader had a lower one and counted as replaced.

**Fix.** The claim of a resource that has moved presents only the epoch of the stored term. It still has the checkpoint and the signed position, which only its own group accepts, so a restored or replaced leader is detected as before.
A starting instance still presents the whole term, because it gets the owner from the groups.

**Rejected on paper.** A repair could skip many epochs, but an ordinary move after an unnoticed loss reuses an epoch too.

**Cost.** None. The instance still needs the runbook's `resources move`, which its error now names.

**Test.** The seed in `SimulationTest`. Directly after this fix, its trace was the same up to that claim. Later changes can alter its run.
