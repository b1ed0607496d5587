# A database with slow commits was limited although its phase two kept up

**Found by** a model that tested the real system (core-fixes/01, a regression of the admission of branches).

**Symptom.** With commits of 60 ms and no fault, 200 to 470 transactions per second got `BACKLOG_FULL` while the oldest command was 0.35 s old.

**Cause.** A large and slow batch counted as lag, but a batch's size is only the rate times its duration.

**Fix.** Such a batch counts only if the oldest command is a second old.

**Test.** `BacklogAdmissionTest.slowCommitsAreNoLagWhilePhaseTwoKeepsUp`.
