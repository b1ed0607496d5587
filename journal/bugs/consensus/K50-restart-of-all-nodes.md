# Open: begins after a restart of all nodes, and with slow disks

**Found by** models that tested the real system (K50) and the simulator (K51).

**Setup.** Three TLS nodes on four cores, and `ManyClients` with 200 JDK-TLS clients at 2,000/s on two. Other builds shared those cores, at load averages of 64 to 112, so the
differences between rows may be noise. No run had idle cores. Each figure is the longest begin of one restart, in seconds from the moment that two nodes listened.

| Code | Restarts |
|---|---|
| ea2fa63c | 3.2, 2.0, 2.3, 3.1; 2.1, 2.1, 3.4, 2.7; 2.4, 3.6, 3.5, 3.5 |
| The same with only the first compiler tier | 2.8, 2.2, 2.3, 4.1, 3.2 |
| With tunnels | 2.9, 3.0, 4.0, 3.2, 2.9, 2.8 |
| A client probes one node at a time, and keeps its home group for 1.5 s | 3.1, 2.0, 2.4, 1.7 |
| The same, but it waits only 0.5 s for a silent replica and 1 s for its group (b7f8da80) | 2.5, 3.2, 4.7, 2.9; 2.5, 3.4, 3.1, 3.4 |
| That with only the first compiler tier | 4.2, 3.3, 4.0, 2.5, 3.3 |
| **All replicas at once again** | 3.5, 3.3, 3.3, 2.8 |

**Cause.** Nearly all six cores are busy in the first 2 s: with about 1,000 handshakes, cold event loops, and compilers that take a third of the nodes' time.

**Attempt.** Probing one replica saved about a quarter of the connections, and took 1.74 instead of 2.40 s in a model with a fixed cost per handshake. The first version, however, let one silent node delay a
begin to 2.08 s on an idle machine. The second showed no gain on real processes, and was removed. What stays is that a connect which failed during the outage starts no tunnel.

**Slow disks.** With 500 ms per fsync, a failover needs the timeout of 250 to 350 ms and three fsyncs in series: the vote, the term's first entry and the begin. Each can also wait for
the fsync in progress. Three attempts to save one were built in the Raft simulator, and none was kept. The times are from the leader's power loss under load to the commit of a new entry, over 200 seeds.

| Variant | Median, maximum | At least 2 s | `RandomFaultTest`, 300 seeds |
|---|---|---|---|
| Unchanged | 1,875 ms, 2,733 ms | 56 | Passes |
| A vote counts before it is durable | 1,384 ms, 2,008 ms | 1 | 15 fail, some with two leaders in one term |
| A leader serves before its first entry is applied | 1,357 ms, 1,911 ms | 0 | 273 fail; the ten that were read serve without a committed entry |
| The same, only if it has applied its whole log | Unchanged, because under load it never has | 56 | Not run |

A leader that appends only begins early, and answers them once it has its state, might be safe. It was not built, because admission and the proposals of a leader are computed from that state.
It could be no faster than the third row, and that misses the bound too once other writes keep the disks busy, as the other groups of a node do: 2,154 ms in 1 of 200 seeds.
The vote and the begin can each wait for one fsync and need another, which with the timeout exceeds 2 s. A disk that takes over 2 s misses the bound in any design that saves a begin.

**Tests,** expected to fail: `FailoverPropertiesTest.manyClientsWithLittleCpu*` and `ElectionTest.entryCommitsWithin2Seconds*`.
