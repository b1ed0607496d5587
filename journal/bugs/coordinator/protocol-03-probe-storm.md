# Deadlock probes multiplied

**Found by** a model that read the code and tested the real system (protocol/03).

**Symptom.** Forty waiters without a cycle caused 190 MiB of probes in 5 s, and real deadlocks lasted seconds.

**Cause.** A probe followed every path of the wait graph.

**Fix.** A probe has an id. Each leader sends it to a transaction once, and each home group forwards it once. Of several cycles through one waiter, a round may find only one; the next round finds the next.

**Test.** `DeadlockProbeTest.probeVisitsEachTransactionOnce`.
