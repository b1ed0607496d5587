# Leads of the core's tests

**Found by** models that read the code ([testing-core2.md](../../testing/testing-core2.md), [testing-fixes1.md](../../testing/testing-fixes1.md)). Each test failed without its fix. None was shown on separate processes.

| Symptom and cause | Fix | Test |
|---|---|---|
| Outcomes of many branches exceed the peer frame at each retransmission, because deliveries were bounded by commands | A delivery also ends at 16,384 branch ids | `MembershipTest.retransmittedOutcomesFitInAFrame` |
| Branches refused with `BACKLOG_FULL` fill the client's window, which only a vote left | The refusal leaves it | `BranchTest.branchesRefusedByFullBacklogLeaveTheAdmissionWindow` |
| A refused attach lasts as long as the connection | Each repeated poll repeats it | `BranchTest.refusedAttachIsRepeatedOnTheSameConnection` |
| An order that fails its batch blocks the resource, because the same claim was repeated | `FailedClaims` bisects it | `PhaseTwoTest.orderThatFailsEveryBatchDoesNotBlockTheOthers` |
| Two victims, because probes measured age differences on both sides of 1 s | One leader selects for a cycle and remembers its victim, at the cost of one message | `DeadlockProbeTest.probesThatMeasureDifferentAgesSelectOneVictim` |
| A cycle is missed, because a path at the length limit had visited its transactions | A shorter path visits again | `DeadlockProbeTest.longPathDoesNotHideAShorterOne` |
