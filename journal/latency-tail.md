# The p99 that limits the rates

**Problem.** With SQLite at 20,000/s the p50 is 17 ms and the p99 is 60 to 200 ms, so `--saturate` stops at 12,000/s. It is not
solved. These are single runs of `checkout.toml` with a ramp, on one idle 32-core virtual machine; each cell lists the p99 of
consecutive phases of 4 to 6 s.

| CPUs that the run may use | Threads as for | p99, ms |
|---|---|---|
| 0 to 31 | 32 cores | 59, 63, 104, 97, 92, 135; and 107, 226, 179 |
| 0 to 23 | 24 cores | 48, 38, 38; and on earlier code 36, 37, 38 |
| 0 to 31 | 24 cores | 102, 143, 208 |
| 0 to 31, one load thread | 32 cores | 90, and 91, 71 with 2 cores of steal |
| 0 to 30, without the CPU that takes the disk's interrupts | 31 cores | 91, 100, 100 with 2 cores of steal, so it says nothing |

The same threads meet the bound on 24 CPUs and miss it on 32. That points at the placement of threads, or at what the child
JVMs derive from the processor count, and not at the amount of work.

| Guess | Evidence against it |
|---|---|
| Collection pauses | At most 8 ms in the coordinators and the services, and 13 ms in the load process |
| A stalled fsync or event loop | Sampling 26 of the threads every 3 ms found no stall over 12 ms other than waits for input |
| The checkpoint's last pass, which holds the database's connection | It takes 0 to 4 ms, and once 14 |

In the last run the slow checkouts came in bursts of 0.25 to 0.5 s, almost none was slow in its begin or its decision, and the
nine coupon databases were the most frequent, though by little. TCP sent 125 loss probes per second, nearly all needless, so a
connection that waits for an acknowledgement is the next thing to examine. The history has no time per branch, which would
settle where they wait.

With a large state the tail has a known part: under 3 million pending branches or 340,000 open transactions, the coordinators'
collections pause for 15 to 35 ms several times per second.
