# A recovery that never served superseded a survivor that did

Found by a model that tested the fix of operator/06 on the real system (fixes3/02).

**Symptom.** Node 3 was recovered, then node 1. Node 3 started first and served alone. When node 1 started, node 3's decisions were lost without a halt, and a rollback stayed half applied.

**Cause.** Only a second voter confirmed an epoch, so the clocks ordered the two.

**Fix.** A lone survivor with a command in its epoch confirms it on hearing of a higher epoch that lacks it, and both halt. No format changes.
Cost: a survivor that served before the second recovery halts it too, if it returns before that has a second voter. The operator repeats the recovery.

**Rejected, by reasoning.** Confirming at the first command: both survivors would soon be confirmed, and the higher leader would supersede again.

**What remains.** If the later recovery has a second voter before it meets the survivor, the majority wins and the survivor archives its log. No message shows whether the survivor served before
the second command, a loss that the operator accepted, or after it. Halting in both cases would let any returning survivor stop a majority. No rule keeps both sides' commits, since they may have granted one lock twice. Nor can the survivor refuse to serve: it has the same
input as if no second recovery had run, and then it must serve. So a loss is unavoidable; only a halt could be added, from a comparison of wall clocks, and it would stop a majority on the word of one wrong clock.

**Failed attempt.** A later model made only the survivor halt, without stopping the majority, if it had a command in its own epoch. The expected failure then passed, but no commit was saved that the archive lacks.
A survivor that had served only before the second recovery, as the manual allows, stayed halted instead of rejoining, and `RandomRecoveryTest` failed because a node never voted again. It was not kept.

**Tests.** `ForcedRecoveryTest.laterRecoveryHaltsServingSurvivorUntilOperatorChooses`; `survivorThatServedAfterConfirmedRecoveryHalts` is expected to fail.
