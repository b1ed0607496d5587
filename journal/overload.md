# Shedding load

**Problem.** The first run at 30,000 checkouts/s on an 8-core machine committed 5,412/s, and at 60,000/s none at all,
although a warm cluster there carries 30,000. For the first 15 to 25 s the JIT compilers take half of the CPU (52% of the
coordinators' samples), so any cold start at full rate is an overload. Queues grew until one round took a second. A
checkout needs six rounds and has 5 s, so every admitted transaction timed out, and its rollback was more work than its
commit. The state was stable: 250,000 open transactions and no commits.

**What did not work.** The first admission rule refused begins when 256 KiB of entries had waited 250 ms for a quorum.
It did not prevent the collapse: the queues were in socket buffers and in the clients' own event loops, and each entry
committed in less than that. When it did fire, the client retried the begin in two other groups. That opened connections
(`connect` showed in the profile), spread each client's requests over many frames, and sent the same locks to the same
resource groups.

**Options.**

| Option | Verdict |
|---|---|
| A lower limit on open transactions | Cannot tell overload from 450,000 slow transactions, which must be accepted |
| A limit adapted to transaction duration | The duration includes the application's think time, which the coordinator cannot know |
| Standing delay of one queue, as in CoDel | Chosen. It ignores pauses and bursts, so a failover refuses nothing |

`LoadShedder` watches commit latency in a leader, and the wait for the event loop in a client. A refused begin is not
retried elsewhere. A minimum rate is always admitted, since a slow disk looks like load.

**Result.** The same 30,000/s run recovers within 15 s and then commits all of it. On 32 cores, 300,000/s offered gave
114,000 to 132,000 commits/s against about 140,000 at the limit.

**Left.** Latency in a sustained overload is 1 to 2 s, far above the 40 ms target per round: the rule is on or off, and
several queues are in series. A service whose own database is the bottleneck is invisible to it.
