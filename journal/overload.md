# Admission under overload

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

## Known limits

- A queue outside Quorate is detected only if all transactions of a home group meet it. A few fast ones that avoid it keep the window open, because refusing
  begins would refuse those too. The JDBC wrapper protects its own pool; a web server needs a bounded queue.
- The step's goodput with SQLite fell from 31,600/s in the first design to 21,900 to 25,600/s. The JDBC wrapper, the batching and the target all changed in between; I did not separate them.
- A service with over half of all branches counts as everybody's bottleneck if its client's event loop is overloaded.

## Constants

| | 0.1.0 | Now |
|---|---|---|
| Shedding or admission, and the length of a turn | 26 | 18 |
| Batching waits | 22 | 10 |
| Sum | 48 | 28 |

The [memory budget](memory-budget.md) adds 11 shares and 13 object sizes. The constants of locks, phase two and failover are not in this table.
