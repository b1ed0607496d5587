# The scale test

**Problem.** Only the idle cost had been measured with many nodes, in one process. `scripts/scale-test` runs real processes, adds two groups, five databases
and a constant rate for each node, and reads the nodes' metrics and the loopback packet count. All runs were on one 8-core virtual machine.

| Attempt | CPU per checkout with 3, 12, 30 nodes (ms) | Packets per checkout |
|---|---|---|
| 25 checkouts/s per node | 18.8, 14.5, failed | 117, 116, failed |
| 5/s per node | 28.7, 51.6, 30.5 | 150, 181, 155 |
| The same without the optimizing compiler, seed 1 | 25.9, 44.4, 23.1 | 150, 188, 146 |
| Seed 2 | 30.4, 47.3, 18.1 | 145, 185, 145 |
| Seed 3 | 38.9, 51.0, 20.1 | 127, 181, 145 |
| 76d8ac9, with `-Xms1g`, seed 1 | 35.7, 45.4, 24.6 | 144, 185, 153 |
| Seed 2 | 31.4, 41.8, 22.3 | 146, 185, 148 |
| Seed 3 | 35.5, 50.1, 23.1 | 145, 180, 147 |

**The failure.** 750/s at 15 ms each needs more than 8 cores, and 30 cold JVMs committed 4%. Nothing is shed, because each leader always admits 250 begins/s. The run
also reported 205 violations of check 5. Those probes ended as FAILED within 0.3 s, not as LOCK_REFUSED, so they were probably refused begins; the prober has since
learned to repeat those. A repetition with the later shedder had no violation, and recovered after 75 s.

**Reading the figures.** At this rate nothing shares a packet or an fsync, so this is the cost without batching, a few hundred times that at saturation. The log bytes
are 4 KiB of padding per fsync. I did not profile the peak at 12 nodes. It fits two effects: with 3 nodes a third of the messages between leaders stay
on their node, and with 30 the busy machine batches by itself and halts its processors less.

Turning the optimizing compiler off did not steady the CPU figures, and the idle cost rose from 67 to 75 ms/s to 68 to 107. It stays off so that compilation cannot be mistaken for work.

Thirty initial heaps of 1 GiB fit in 32 GiB, because a node touches little of its heap at this rate: its RSS is about 350 MiB, and 19 GiB stayed available.

## Three against twelve coordinators

These runs of `checkout.toml` (faf0b382, `memory`, TLS, fsync) had an 8-core virtual machine for each process, four groups per coordinator, and rising steps of 6 s. I chose the coordinators' machines for their low steal.

| Coordinators | Highest step with a commit share of 0.99, seeds 1 to 3 | Most commits/s in any step |
|---|---|---|
| 3 | 100,000, 85,000, 100,000 | 127,000, 122,000, 130,000 |
| 12 | 300,000, 350,000, 300,000 | 403,000, 387,000, 433,000 |

The ratios of the medians are 3.0 and 3.2. The steps are 15 to 20% apart, so the first is no more exact than that. An earlier pair, in which one load machine lost half its CPU time, reached under 85,000 and 250,000.
