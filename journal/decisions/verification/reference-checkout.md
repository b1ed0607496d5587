# Measuring a real checkout

Status: current.

## Problem

`quorate bench` declares its rows and runs on SQLite, so it measures the coordinator and hides the wrapper. In the
[new-user trial](../../testing/new-user-trial.md), three ordinary Spring Boot services ran at 28% of their rate without Quorate. That program
was not in the repository, so nobody could optimize against it, and it had never run on Seata.

## Decisions

| Question | Choice | Alternative, and why not |
|---|---|---|
| Which services | The jar of `examples/checkout` in all three modes | A benchmark-only copy would drift from what users read. The example lost SQLite, which has no `FOR UPDATE`, and its confirm-only label, which was a call to Quorate |
| Seata in that jar | An adapter of 100 lines on the class path | Seata 2.0.0's starter predates Spring Boot 4, and another Boot version would change the baseline |
| Round trips and waits | The JDK's socket and park events, on request threads only | A TCP proxy cannot tell phase one from phase two in a shared pool. Quorate's own observations do not exist in the other modes or in dbde1d7 |
| Highest rate | Overload, with a search over the limit on open checkouts | A search over offered rates needs more steps, and neither baseline has admission control; see [Seata's peak](../../measurements/seata-comparison.md) |
| Database CPU | At one fixed rate for all modes | At each mode's peak, the faster mode would also gain from group commit and fewer wakeups |
| Undo in the audit | 1% declined payments in Quorate's warm-up | In measured steps they would have no counterpart without a coordinator |

## What the fixes of wrong results cost

15094d2 is the last commit before the speed work; it adds read validation and the other fixes to dbde1d7. The first version of the
benchmark (c615aa5) ran on both, alternately, on 32 virtual cores over loopback with fsync on. No audit found a violation.

| | dbde1d7, three runs | 15094d2, three runs | No coordinator, one run | Seata, one run |
|---|---|---|---|---|
| Highest rate (/s) | 699, 1,070, 1,200 | 1,050, 1,120, 1,090 | 5,000 | 788 |
| p50 at 320/s (ms) | 78, 55, 53 | 69, 62, 61 | 7.3 | 37 |
| PostgreSQL CPU (ms) | 8.6, 7.7, 7.7 | 8.9, 8.0, 7.9 | 1.63 | 4.15 |
| MySQL CPU (ms) | 4.4, 4.7, 4.6 | 5.1, 4.8, 4.7 | 1.81 | 3.81 |
| Coordinator waits | 12 | 16 | 0 | 9.9 |
| Database round trips | 35.5 | 35.5 | 21.5 | 45.7 |

The first run of dbde1d7 had 393 s of host steal, and the others under 10 s. Without it, the fixes cost 4% of the rate, which is
inside the range of the runs, and 14% of the latency. The databases' CPU, 13 of 22 ms per checkout, hid the four additional waits.

## What was wrong at first

- **The search ended too early.** It tried limits of 32 to 256, and Quorate's rate was still rising at 256. It now doubles the limit
  until the rate falls.
- **Short steps undercounted.** A step starts with no open checkout, so at a latency of 250 ms a step of 2 s lost an eighth of its
  responses: the final step was 7 to 13% above the search's step at the same limit. That favored low limits. The first quarter of a
  step no longer counts.
- **Seata's final step was 22% below its best search step** (788 and 1,015/s), with 1,482 rollbacks in the run, of which about 300 were
  declined payments. The cause was not found. So that it cannot inflate the ratio, Seata gets no declined payments and its best step counts.
- The trial counted 14 waits and 42 round trips for dbde1d7, and this benchmark counts 12 and 35.5. The trial had another schema and driver
  version; the difference was not traced.
- A profile of Java frames showed no Quorate method above 1.5% of the services' time in its own code. The guess was that the cost is in the drivers'
  round trips, so `--profile` also records CPU-time samples.

## After the speed work

These are the three runs at 64f5973. The rates are not exactly comparable
with those above, because the corrected method counts about 4% more at a latency of 250 ms.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Host steal (s) | 53 | 120 | 183 |
| Highest rate: none, Quorate, Seata | 4,750, 1,900, 926 | 4,660, 1,850, 876 | 4,350, 1,700, 953 |
| Quorate's best search step | 1,799 | 1,403 | 1,407 |
| CPU at Quorate's peak: services, databases, coordinators (ms) | 5.8, 6.1, 1.1 | 5.8, 6.3, 1.3 | 6.1, 6.4, 1.7 |
| The same without a coordinator | 2.1, 3.0 | 2.3, 3.1 | 2.4, 3.1 |
| Flash sale: none, Quorate | 1,740, 650 | 1,360, 440 | 1,600, 530 |

The databases' CPU halved, and the services' fell by only a fifth although the round trips now equal the baseline's. So the guess
that round trips explain the services' cost was at best partly right, and the services are now the largest excess. Seata still rolled back 2 to 3% of its
checkouts without any declined payment.

## Requests without an outcome

Run 3 had 4,287 of them, and the benchmark kept only the last failure's text. A later run with a limit of 1,024 open checkouts on saturated cores had 9,475, and the order service's log had one cause for all:
the begin was refused with `OVERLOADED`. The example did not handle that exception, so it answered HTTP 500. Run 3's logs are gone, so its cause is inferred. The example now answers that the
checkout rolled back, and the benchmark counts failures by cause.

## The services' CPU

| Finding, from `perf` and async-profiler on 16 cores of a shared host | Consequence |
|---|---|
| After 30 s of warm-up the JIT compilers took 35% of the services' CPU with Quorate, and 3% without. They count calls, and Quorate had run a quarter of the checkouts | Every mode warms up for the same number of checkouts, within a time limit, and the table shows the compilers' share. **This is a change of method, and no gain of the product** |
| The regular expressions of implicit calls ran for every statement: 2.5% of the services' CPU | Cached per statement |
| Composing the definition check: 0.7% | Gone with that check |
| The rest is flat: drivers 32%, frameworks 28%, parking and waking around the coordinator's rounds 7%, and no other method of Quorate above 1.2% | Left alone, apart from a few copies and cache lookups whose gain was not measured |
| At saturation 15% of the CPU is idle, a coordinator round takes about 30 ms, and threads queue for the stock service's pool | Wrong guess: that the pool limits the rate. Pools of 64, 128 and 160 gave 1,050 to 1,060, 1,120 and 950 checkouts/s, and 160 without client batching 1,010. The pool stays at 64 |

The roofline on shared cores is the ratio of CPU per checkout. Without a coordinator that is 5.2 ms: 2.1 in the services and 3.05 in the databases. A rate of 0.55 allows 9.4 ms at equal utilization. Quorate
took 13.3 ms before this work, and 10.9 ms in one run before the last change: 4.4 in the services, 5.8 in the databases and 0.65 in the coordinators.

## Final runs

These are the three runs at 6c76a00d behind [the table](../../../docs/reference/performance.md#a-real-checkout).

| | Run 1 | Run 2 | Run 3 | Median at 64f5973 | Target |
|---|---|---|---|---|---|
| PostgreSQL CPU | 1.60 | 1.79 | 1.56 | 2.02 | 1.8 |
| Large catalog | 2.09 | 2.10 | 2.05 | 2.39 | 1.8, **missed** |
| PgBouncer | 2.40 | 2.26 | 2.35 | 3.75 | 2.2, **missed** |
| MySQL CPU | 1.47 | 1.62 | 1.42 | 2.18 | 1.9 |
| Highest rate | 0.49 | 0.42 | 0.50 | 0.40 | 0.55, **missed** |
| Over Seata's | 3.22 | 3.27 | 3.05 | 2.05 | 2 |

- The large catalog adds 0.45 ms. Before the command counter and other changes, one run added 0.09 ms and gave 1.76. The cause was not found. The catalog's reload
  after the benchmark's DDL, which is due within 10 s, may fall into the 4 s that are measured.
- The command counter and the stored lock together took PostgreSQL from 2.76 ms, in that one run, to 2.63, and from 5.61 to 5.32 behind PgBouncer.
- Part of the gain over Seata is its own fall from 926 to 733 per second, with 6% rollbacks instead of 2 to 3%. The new warm-up is the only known change for it.
