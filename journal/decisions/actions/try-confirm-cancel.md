# Try-confirm-cancel: late tries and slow callbacks

Status: current.

## Problem

A SQL branch commits its write and its undo record atomically, so a barrier stops a late one (R3). A call to a payment
provider is atomic with nothing. An instance can pause just before the call, the transaction times out, another instance
cancels a reservation that does not exist yet, and then the try arrives. If that instance now dies, the money stays
reserved.

## Options

| Option | Result |
|---|---|
| A fence row in the try's local transaction | Not built. It covers only tries that are SQL in the same database |
| Hold a row lock during the try, so the cancel waits | Not built. A paused instance blocks phase two (R11), and an idle timeout reopens the race |
| Require the provider to remember cancels | Not built. It gives the hard part to the user |
| Cancel once and delete the record | Built as a mutation. `TccFaultTest` (10 rounds) fails: a try stays without a later cancel |
| **Store the record before the try. Keep it until a cancel starts after the try's end, and repeat the cancel at doubling intervals until then** | Chosen |

A paused instance cannot be told from a dead one, so its repetitions never end; doubling makes that 25 calls in the first
year. A try that threw has ended, but its request may be in transit, so it gets 11 cancels. That bound is a judgement:
without one, every provider timeout would leave a permanent row.

The store uses single-statement compare-and-set, with the term check as a subquery of the claim. It therefore needs no
isolation level, lock timeout or retained connection, and its DML is the same for every database.

`TccFaultTest -Dtcc.roundCount=30` (3 nodes, PostgreSQL, 30 killed leaders, 60 killed instances, 4% of provider calls
failing) ran 8,543 transactions, of which 7,240 committed. 19 tries reached the provider after their cancel, and each was
cancelled again. No call disagreed with an outcome.

## Slow callbacks

The leader's pacing assumes a database: it delivers blocked orders four to a batch. The first version treated that as a
detail, and it limited throughput twice. Single runs on a shared machine, with one instance and callbacks that sleep:

| Load, offered for 4 s | Change | Last confirm, before | After |
|---|---|---|---|
| 300/s, 100 ms, 16 workers (7.5 s at best) | Orders without a worker stay queued after the report | 18.8 s | 8.1 s |
| 100/s, 300 ms, 16 workers (7.5 s at best) | The same | 19.5 s | 8.0 s |
| 300/s, 100 ms | 64 workers instead of 16, which became the default | 8.1 s | 4.2 s |
| 100/s, 300 ms, provider down for the first 5 s | Retries are reported after about 20 ms instead of 700 ms | 36.4 s | 8.7 s |

The last change costs more calls to a failing provider: 2,252 instead of 1,440 in those 5 s.

## Mistakes

- `completeOnTimeout` on the future of `supplyAsync` cancels a task that has not started, which would have leaked its
  worker permit. Found by reading; the timeout now completes a copy.
- Barriers first had version 0, like new records, so a delayed claim of a deleted record could have matched one.

## Many branches

To number its branch, a try read all records of its transaction with their requests. It now reads only the highest number. For 200 branches of 10 kB, `scripts/bench-jdbc` measured
1,058 ms before and 933 ms after on PostgreSQL, and 2,470 and 1,619 ms on MySQL. These are medians of three, from two builds that also differ in the coordinator and did not alternate.
