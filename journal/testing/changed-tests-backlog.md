# Tests changed with shorter batches and earlier threads

| Test | Change | Reason |
|---|---|---|
| `PhaseTwoWindowTest.batchesOfABacklogOccupyTheDatabaseForAbout20MsWhateverTheRoundTrip` | Replaced by four tests. The old bound holds from a fixed cost of 8 ms, and the others bound the batches and the drain rate of a fast database | The window's target now follows the fixed cost |
| `PhaseTwoTest.windowFollowsTheReportedApplyTimeWhileTheLatencyVaries` | Expects 4 to 10 ms, and not 10 to 25 | The same. A window at its minimum takes 1.8 ms, and still fails |
| `ThreadCountPolicyTest.threadThatWaitsForAProcessorKeepsItsLoops` | Its turns take 0.3 ms of processor time in 0.5 ms, and not 0.6 in 1 | The limit of a single thread is halved. The test keeps its ratio to that limit |

A [second reading](testing-coordinator-optimizations.md#changed-tests) found all three as strict as the new constants allow.
