# Admission under overload

Status: partly superseded by [One admission window per event loop, in units of work](admission-per-loop.md).

[admission-per-loop.md](admission-per-loop.md) supersedes the window per home leader.

## Problem

Release 0.1.0 committed nothing during a step to three times its capacity: `overload.toml` ended with 811,000 open transactions and a 39 s outage.
Its three shedders ([load-shedding.md](load-shedding.md)) each refused a *share* of the begins, by the delay of begins or log entries. A begin is a
twentieth of a checkout's work and meets none of the services' queues, so begins stayed fast while everything behind them timed out. And a share bounds
nothing: when the offered rate jumps, so does the admitted rate. A trial with a fixed limit of 5,000 open transactions per group cured the collapse,
which pointed at concurrency. It also refused the 450,000 slow transactions that must be accepted.

The controller has to tell three things apart that all look like "many open transactions": a shared queue, slow work, and one slow database.

## Options

| Controller | Result | Verdict |
|---|---|---|
| A share, by delay (0.1.0) | 0 commits/s in the step | Removed |
| A fixed limit on open transactions | 44,000 to 91,000 commits/s on 16 cores | Refuses slow transactions |
| A limit by transaction duration, as in Vegas | Not built | Duration includes think time, and a cold start has no base |
| A window on begins in flight per connection | Not built | Blind to the services' queues |
| Only a window on branches | Not built. If four stages each pass a share of 0.46, 4,500 of 100,000/s commit | Needs a limit at the begin |
| **A window on undecided transactions per home leader, and one on branches per client** | Below | Chosen |
| The same, and a client that refuses begins itself after a refusal | 8 cores, three machines each: 39,700, 57,500, 41,900 commits/s against 29,400, 56,600, 45,800 without. A trace showed it starving the window (6 begins per 100 ms), then flooding it | Dropped, wrongly: see "Retries" |

## Design

- **A full window admits one transaction for each that ends.** That alone matches the admitted rate to the capacity, at any offered rate. The
  feedback only has to find a size, and it may be off by a factor of two.
- **The signal is the wait for event loops**: how late a client's tick runs, plus how long its frame waits at the leader. It has no think time, lock
  wait, disk or network in it, so it needs no base and no exemptions. Resource leaders report it to the home group of each branch.
- **Samples are capped at twice the target, then averaged.** That behaves like a smooth median. One database has under half of the branches, so it cannot shrink
  the window. Its own clients' branch windows, with a higher target, refuse its excess.
- **Work leaves the window after 1 s.** Otherwise halving 37,000 slow transactions per group would block the fast ones for half a minute.
- **A request waits 500 ms before the first refusal, and 20 ms after it.** A failover refuses nothing, and an overload has no standing queue.

## Steps, and what each gained

`overload.toml` or a copy with shorter phases, 32 cores, loopback, fsync on, single runs. The host's steal varied.

| Step | SQLite, 100,000/s offered: commits/s, p99 | `memory`, 400,000/s offered |
|---|---|---|
| 0.1.0 | 0 | 0 |
| Both windows, bounded turns, target 20 ms | 31,600; 0.9 s | 158,700; 4.4 s |
| A quarter of the gain while refusing, and new batching | | 150,500; 2.2 s |
| The completion meter | | 134,400; 2.7 s |
| Target 10 ms | | 206,100; 0.77 s |
| Target 5 ms, not kept | | 219,100; 0.58 s |

**Gain.** Delays follow a change of the window several intervals late. At full gain the limit swung between 1,000 and 5,500 within a second.

**A smaller window was faster.** I expected a lower target to cost throughput. But with 70,000 transactions in flight, over 100 MB survived each young collection,
and first touches of that memory made pauses of 100 to 410 ms.

**10 ms was then too low.** On a host that withheld over half of the processor time, every loop was late at any load. The windows sat at their minimum and
2,800 of 10,000/s committed. Across 16 virtual machines, `mixed_faults.toml` lost 2% of its commits. The target now falls from 40 to 10 ms with the square root of the window.

**One collection pause refused begins.** In `failover_undecided.toml` the window holds 625 slow transactions and a few fast ones. Halving it after one
congested interval blocked all begins for 0.5 s, and refused 0.2%. A window now shrinks only after three.

## What the simulator found

It offers 6,000/s to a capacity of 2,000/s. With a queue that no event loop sees, like a web server's, the first design committed 190 to 660/s: it
reacted only when initiators were late, and by then the queue held several timeouts of doomed work.

| Signal for such a queue | Verdict |
|---|---|
| The share of its timeout that a commit used | Slow transactions use 92% of theirs, and must be accepted |
| A cautious mode for a while after late initiators | Repeats the collapse at each expiry, or never releases a slow workload |
| **The gradual rise of the fastest commit's duration** | Chosen. A queue lengthens it by under 100 ms per interval; other work makes it jump |

| Bottleneck, four seeds each | Commits/s in the step |
|---|---|
| The nodes' processors | 1,750 to 1,860 |
| All instances' processors | 1,965 to 1,975 |
| A queue outside Quorate | 1,995 to 2,000 |
| One instance of six | 4,800 to 4,840, and every transaction that avoided it |

I first blamed the window for failures of unrelated transactions in the last case. The trial had inherited the simulator's 2 KiB Raft limits.

## Retries

The benchmark never retries, so the client's own refusals looked useless. Then a service at 1,500/s with a thread per request, which retried every 50 ms for 2.5 s, was cut off for 6 s.
It got only 100 to 250 begins/s for the next 65 s, to the end of the run, while other clients were served. The inferred loop: 3,000 threads retry, the client's event loop wakes one for every refusal
(up to half of that machine's time was in the kernel), its delay keeps the window minimal, and so the refusals continue. For 1 s after a refusal a client now allows 64 unanswered begins,
plus twice its recent successes. Unlike the first attempt, that limit does not fall with each refusal, so it cannot starve the window. The measurements above predate it.

## The backlog of an outage

That throttle did not suffice. After a restart of all nodes, such a service was refused for over 10 s, and thousands of callers gave up. It reproduced at once on six
8-core machines: two recorders at 1,500/s and 400 other clients. A trace of the windows showed the sequence. About 4,500 begins arrive in the first frames. After 500 ms the window refuses
the 4,000 that still wait, all at once. Their 35,000 retries per second then take the client's processors, half of them in the kernel, and it starts 500 to 1,300 transactions per second.
The inferred loop was thus right in outline, but nothing was wrong with the signal: the machine is 80% busy at 1,500/s, so after an outage it really is overloaded for some seconds.
A begin within 2 s then needs admission beyond the capacity, with the service refusing its own excess branches.

| Option | Retrying service | `overload.toml` at 2,400/s with SQLite on 8 cores, shorter phases |
|---|---|---|
| Before | Callers give up for 8 s to over 10 s | 6,650 and 6,340 commits/s in the step |
| Begins yield only to the leaders' congestion; branch windows serve the earliest deadline first | Worst begin 2.5 s | **620**; with a branch target of 25 ms, **1,230** |
| Ignore the services' congestion for 10 s after an outage, as 0.1 did | Not built: it is the previous row for 10 s after every failover | |
| **The client reports the begins that waited for a leader, and the window makes room for as many** | Worst begin 0.97 s, no refusal | Unchanged |

The second row would have deleted half of the design, and I hoped that the order by deadline would confine the waste to first branches. It did not; I did not trace why.

No signal at the leader tells a backlog from a step: both are thousands of waiting begins and rising delays. Only the client knows that it had no leader, and that its rate was accepted before. A client that was
being refused reports nothing, so a failover during a flash sale opens no window. The count lives in the client and not in the leader, because a client often changes its home group a second after an outage.
It decays with a time constant of 10 s, so there is no moment at which the protection returns all at once.

**The first version made a restart at 40,000/s worse**: under 2,000 commits/s for 8 s after the nodes listened, against full recovery in 5 s without it. The runs also differed in their leaders (11 and 7 groups on one node).
The benchmark's begins wait 5 s for a leader, so its backlog was up to 200,000. Work leaves the window after 1 s, so extra room is a minimum rate, and cold leaders cannot refuse branches as services do. The room now starts at 512 and follows the leader's own delay by the window's rule.
With that, a run with two minorities, five moving splits and two restarts of all nodes had no violation: begins within 1.29 s for the recorders and 1.56 s for the 400 clients, and refusals within 0.87 s.

**It also made a plain overload collapse**, in 2 of 60 simulator trials with the nodes as the bottleneck. Clients suspected a slow leader for a moment, counted the begins that waited meanwhile, and opened
its window. A backlog now counts only if a begin that was never sent has waited 500 ms.

## Long turns of a client

With one overloaded instance, the simulator found branch windows that grew from 512 to 6,900 while a turn of the client's loop took seconds. Such a loop alternates between a long turn and a few idle milliseconds. The idle
interval doubled the window and restarted the three intervals that shrinking needs.

| Step | Trials that fail |
|---|---|
| None | 1 of 12 |
| Congestion counts by elapsed time; an interval without samples inherits the previous level | 3 of 201 |
| Instead of inheriting, a frame's delay counts for as long again | 3 of 201: a long turn may send no frame |
| The gap between two calls of the window counts too | 0 of 300 |

## A client that falls behind its callers

On separate machines, a load process lost 45% of its processor time, and never refused a begin. Its open transactions grew to 1.35 million in 25 s, and a begin took 17 s. The client's mailbox has no bound, and its turns do,
so the tick stayed punctual and no leader saw a delay. The decisions waited behind the begins.

The client now measures how long a begin waits for its loop. If that is over 1 s for a whole second, it throttles as after a leader's refusal, until the wait has been under 100 ms for a second. The begins of a pause arrive together, so a pause
refuses nothing. Reporting that wait to the leader was rejected, because it would close the window of the healthy clients too. The cause was found by reading the code, and the fix ran only on virtual time. It does not measure deferred and keyed begins.

## A slow disk

The design claimed that its signal has no disk in it. A simulated service at 75% of its capacity, with 200 ms added to every node's disk, had three quarters of its callers refused in two seeds of three.

| Step | Seeds with refusals |
|---|---|
| None. Commits become a second slower over several intervals, which the completion meter takes for a queue | 2 of 3 |
| It subtracts the log's latency, once or twice for each write of the transaction | 1 of 3 either way |
| A client may also be late by that latency, because the replies of one write reach it together. Latency of the latest entry | 4 of 12 |
| The same with the mean latency of the interval's begins | 0 of 12 |

The cost is a longer queue in a real overload. With the third row, on four 8-core machines, the step's p50 rose by 13 to 24%, and its goodput changed by -12 to +8%.
With the fourth, the step's p99 was 1.66 s on 16 cores, and services refused up to 13% of the admitted transactions. So a client's delay is now excused only while the log takes over 40 ms.

## One slow node

In `mixed_faults.toml` on 21 machines, one node lost a quarter of its CPU to its host. For 25 s every begin was admitted, 130,000 transactions were open, and a third timed out. The rule that ignores a minority of the branches
was meant for one database, but also ignored one node of three, which most transactions visit. A branch's sample now weighs its wait at the leader divided by 40 ms. That needs no threshold: one node of three closes
the windows at a wait of 80 ms, and one of thirty at 1.2 s. That node's own groups refused nothing either, so its queue was probably in the network or the log. The log's latency beyond 500 ms therefore counts as such a wait.

I did not reproduce that collapse. With busy loops on one of three coordinators at 40,000/s with `memory`, leaders soon left it. These are single runs:

| Busy loops | p99 before, after (ms) | Goodput |
|---|---|---|
| 16 | 1,917; 1,298 | Lower after: two leaders stayed, and 10 to 18% was refused in the last 15 s |
| 40 | 2,429; 1,993 | Lower after for 5 s |

## Known limits

- With one node down and a third of a second node's CPU stolen, that node lost its quorum twelve times, and a run committed 1,000 to 5,000 of 40,000/s for 20 s. Admission did not prevent that.
- A queue outside Quorate is detected only if all transactions of a home group meet it. A few fast ones that avoid it keep the window open, because refusing
  begins would refuse those too. The JDBC wrapper protects its own pool; a web server needs a bounded queue.
- The step's goodput with SQLite fell from 31,600/s in the first design to 21,900 to 25,600/s. The JDBC wrapper, the batching and the target all changed in between; I did not separate them.
- A service with over half of all branches counts as everybody's bottleneck if its client's event loop is overloaded.

[constants.md](../coordinator/constants.md) counts the constants.
