# Admission reacted late to a queue when the log had some latency

**Found by** a model, among 20,000 new simulator seeds. Seed 9300875 failed `OverloadKeepsGoodput` with the bottleneck `APPLICATION_QUEUE`.

**Symptom.** 6,672 commits in a step that permits 10,000 and requires 7,000. A trace showed the windows open until the fastest commit took 1 s. The queue then held over 3 s of work, with a timeout of 2 s, and nothing committed for 1.4 s.

**Cause.** `CompletionMeter` subtracts both the base duration and an allowance for the log's latency. The base already includes the normal latency, so writes of 16 ms added 160 ms to the tolerance of 500 ms.

**Fix.** Only the latency above the lowest observed one is excused. At most 40 ms count as normal, so a slow disk keeps its allowance.

| 60 seeds with this bottleneck, from 9300875 in steps of 500 | The four lowest counts | Under 9,000 |
|---|---|---|
| Before | 6,672; 7,683; 7,704; 7,937 | 9 |
| After | 8,636; 8,966; 9,043; 9,087 | 2 |

**Cost.** Work that gradually slows down meets its [tolerance](K46-admission.md) that much earlier.

**Regression.** A model found (fixes27/02) that the normal latency was deducted for every write, also for those of branches that the base lacks. With fsyncs of 25 ms and branch counts that rose from 1 to 30, half of the begins were refused.
Only the base's writes count now (`CompletionMeterTest.logLatencyOfAdditionalBranchesIsNoCongestion`).

**Tests.** `CompletionMeterTest.constantLogLatencyDoesNotHideAQueue` and `SimulationTest.overloadKeepsGoodputWithHighNetworkLatency`.
