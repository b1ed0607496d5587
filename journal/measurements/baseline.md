# The baseline

Commit 5983fc1ff0acaec450c9ccc9187515ba6c6909a5, tagged `baseline`, is the first on which `checkout.toml` and
`checkout_faults.toml` exit with 0 at `--scale 0.1` with SQLite.

`bin/quorate bench workloads/checkout.toml --saturate`, with 120 databases and 400 instances, on 32 virtual AMD EPYC cores,
loopback, three replicas, fsync on. One run each, **while test suites used part of the same machine** (load average 27 to 32,
the run included).

| Participants | Offered/s | Settled/s | p50, p99 (ms) | Coordinator CPU per checkout |
|---|---|---|---|---|
| `sqlite` | 1,776 | 1,724 | 11.1, 25.6 | 4,114 µs |
| `memory` | 9,642 | 9,350 | 13.4, 38.1 | 977 µs |

Both understate that commit. Its search lowers the bound for good when an early step fails on a cold JVM, and the other work
caused p99 spikes. At a fixed rate the same commit settled 3,868/s with SQLite at `--scale 0.1` within the 50 ms bound, and a
commit a few minutes later settled 135,000/s with `memory` and 24,000/s with SQLite on a quiet machine, at a p99 of 870 and
324 ms. Do not compute a gain from the table; run both commits alternately on a quiet machine.
