# Shedding load

Status: superseded by [Admission under overload](overload.md).

[overload.md](overload.md) has the design that replaced these shedders, and why.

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

## From a switch to a share

With a faster server the on-or-off rule collapsed again: at 160,000/s offered on 24 cores it committed 12%, and 1% at
190,000/s. One fast entry reopened the gate for a burst, and a client that was itself the bottleneck emptied its mailbox every
turn, so it saw no delay. The client now measures a begin's whole round trip, and both sides adjust an admitted share.

| Controller, on a model queue at 1.2 to 10 times its capacity, with 0 or 100 ms of feedback lag | Use of the server | Steady worst delay |
|---|---|---|
| Step by the delay, up to 30% per 100 ms | 0.70 to 0.90 | 97 to 334 ms |
| The same on the delay predicted two windows ahead | 0.86 to 1 | 101 to 280 ms |
| **Three windows ahead, 5% per target of excess** | 0.97 to 1 | 22 to 57 ms |

The property test found the first one's oscillation. On the real system 300,000/s offered now commits 49 to 66% where about
170,000/s is the limit, though at 1 to 2 s, since the load generator's own queue is outside the loop.

**A mistake.** To tolerate slow networks I started the base delay at the first samples, and raised it after one second of
shedding without effect. A cold process is slow from its first request and for longer than that, so the base went to its
cap, begins were admitted at 400 ms each, and every checkout timed out, for good. The base now starts at 8 ms and rises only
after 10 s. A cold start at 130,000/s then recovers in 15 s.

**A remaining cost.** A delay that is not due to load becomes the base only after the share has reached its minimum, and the
share falls slowly near the target. With 5,000 begins/s and a delay that steps from 1 ms to a constant, `LoadShedder` alone
refused none at 20 ms, and refused begins for 87 s at 23 ms, 49 s at 25, 27 s at 30, 19 s at 40 and 13 s at 100. The earlier rule
refused none up to 40 ms, and never stopped refusing above that. A minimum target of 40 ms was not measured under overload.

The review found that a target of 20 ms refused begins for up to 87 s when a commit slowed from 1 to 23 ms without any load,
as when the near follower dies. The guarantee allows 40 ms, so that is the smallest target. The figures above are for 20 ms.
At 40 ms the property test found a limit cycle again, driven by the fast return after an empty queue. A search over the model
gave the present constants: six windows ahead, 0.15% per millisecond, and 3% more per idle window. Without lag the server is
fully used at 42 ms. With 100 ms of lag it is 90% used, and the worst delay over all overload factors is 458 ms.

## Slow is not overloaded

**Problem.** Both shedders took any standing delay above about 40 ms for load (`journal/decisions/verification/independent-check.md`, finding 5). In the setup of `journal/decisions/runtime/reconnection.md`,
40 ms of delay on each node's packets, an 80 ms commit, stopped nearly all commits, and over 40,000 callers gave up after retrying for 2.5 s. Sixteen busy
processes beside a recorder made it refuse 2,900 attempts, with waits of up to 1.1 s; the check's 3.9 s did not recur.

**Result.** Neither fault sheds a begin now. The longest took 0.2 s with the delay, and 0.64 s beside 16 to 32 busy processes.

**The price of a higher target** was measured with cold 30 s runs of `checkout.toml --participants memory`, everything on one 8-core virtual machine,
fsync on. The figures are thousands of commits/s in the last 15 s at 50,000/s offered, on six machines that each ran every variant.

| Variant | Mean | Worst |
|---|---|---|
| Before (28c1a6b), in three rounds | 37, 41, 34 | 16 |
| The client ignores 300 ms, and a leader the time that an entry spent in short turns, up to 250 ms | 26 | 0 |
| The same with 200 and 120 ms | 33 | 28 |
| Both ignore 200 ms, a leader only while its loop is not saturated | 31 | 12 |
| The same, with the old reset after 300 ms | 14 | 0, in four of six |
| **The 200 ms raise the target instead of being subtracted** | 35 | 20 |
| The same with 100 ms in the client | 36 | 24 |
| The same with 0 ms in the client | 40 | 27 |

- A flat target of 150 or 250 ms in the leader committed nothing in five of six runs at 30,000/s. A leader needs evidence, and the length of its turns is
  that: they stay short while it waits for a disk. Judging each entry alone failed, probably because the shedder watches the luckiest one.
- Subtracting the exempt delay hides the queue's growth until it is long. Raising the target keeps that signal.
- **A bug:** the share returned to 100% whenever no begin was checked for 300 ms, which is an ordinary turn in a bad overload. It is now 900 ms. The
  client's 10 s without shedding after a lost leader had the same effect, because overload causes elections; it is now a target of 1 s. At 60,000/s offered,
  the old code committed nothing in three alternating runs, and the new code 20,000 to 28,000/s. A cold start at 100,000/s on that machine still commits
  nothing within its 30 s.
- The client's 200 ms cost about an eighth of the goodput in this test, in which the clients are as starved as the nodes. I chose the promise over that.
  Without any client shedding, two runs at 30,000/s were no worse, but then nothing bounds a client's own queue.
- A client now refuses in the caller's thread, so retries cost its loop nothing. This was not measured apart.
- Deferring begins in a queue, and a window of outstanding begins, were only considered. A queue makes nobody start sooner at a share of 2%, and a window
  needs several cold round trips to pass the backlog of a restart.

After a collapse, the old code's runs sometimes reported up to 209 violations of check 5. In the two reports that I read, the listed lock probes had ended as FAILED and not as
LOCK_REFUSED. A probe does not retry its begin, and the reset kept the count of congested windows, so I infer that they were shed. The reset now clears that count, and no run
has reported one since.
