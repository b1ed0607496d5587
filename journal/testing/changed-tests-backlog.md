# Tests changed with shorter batches and earlier threads

| Test | Change | Reason |
|---|---|---|
| `ThreadCountPolicyTest.threadThatWaitsForAProcessorKeepsItsLoops` | Its turns take 0.3 ms of processor time in 0.5 ms, and not 0.6 in 1 | The limit of a single thread is halved. The test keeps its ratio to that limit |

A [second reading](testing-coordinator-optimizations.md#changed-tests) found all three as strict as the new constants allow.

The shorter window was removed, so `PhaseTwoWindowTest` and `PhaseTwoTest` are as they were before it.
