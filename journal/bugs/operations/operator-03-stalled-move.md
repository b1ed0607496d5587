# A stalled move was invisible, and flooded the log of its source

**Found by** a model that tested the real system (operator/03 and operator/04).

**Symptom.** During a partition the status was healthy and omitted the frozen resource, while its source logged 22 to 36 MB/s.

**Cause.** The statistics covered only installed resources, and every refused outcome was repeated after 10 ms.

**Fix.** A leader lists a resource that has been frozen for 2 s. An outcome is repeated after an eighth of the time since its first refusal, and at most after 5 s. The `recover` commands wait for a move before they call a record an orphan.

**Test.** `ResourceMoveTest.stalledMoveIsReportedAndItsOutcomesAreRepeatedLessOften`.
