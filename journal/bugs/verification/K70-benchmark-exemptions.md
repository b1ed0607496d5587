# Exemptions of the benchmark, and unverified claims

**Found by** a model that read the journal (K70 to K72, K74, K76). No workload file was changed.

| Item | State |
|---|---|
| K70: 30 s after a restart of all nodes are exempt | The workloads' specification says so. The begins that this hides are a known issue, with `manyClientsWithLittleCpuBeginWithinTwoSecondsOfARestartOfAllNodes`. The benchmark's timeouts are unchanged |
| K71: `repeated_failover.toml` judges only some trials | The others leave no majority, so the bound does not apply. `docs/reference/performance.md` gives the judged count |
| K72: `scale_test.toml` went from 25 to 5 checkouts/s per node | Unchanged. It measures costs; [a repetition](../../measurements/scale-test.md) at 25/s had no violation. It has not run on 0.3 |
| K74: the black-box check was changed after violations | `check_corruptions.py` shows that each check finds its defect, including a stalled phase two, and CI runs `--jpa`. The recorder still keeps idle threads; the stall that this avoids has its own expected failure |
| K76: a full backlog | Models [filled and drained one](../../testing/testing-core5.md) with in-memory databases, while nodes were killed. `backlog_limit.toml` itself has not run on 0.3 |
| K76: mixed versions | Nodes of different releases do not connect. [Both upgrades](../../testing/testing-operator5.md) were tested |
| K76: the soak run, the unit under systemd, the rendered dashboard | Still unverified |
