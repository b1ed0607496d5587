# Recording and checking tens of millions of transactions

Status: current.

## Problem

At 400,000 checkouts per second, a 90-second run has 36 million transactions and about 160 million
row writes. Every run must be checked, on the machine that also runs the coordinators, or on several
machines. The checks may use only client histories and database contents.

## What a record holds

| Option | Size per checkout | Verdict |
|---|---|---|
| Seed and index only; the checker plans each transaction again | about 25 bytes (estimate) | Not built. `source_transaction` depends on what committed, so it needs explicit rows anyway, and a bug in the planner would be invisible to a checker that shares it. |
| Explicit rows and operands as variable-length integers | 90 bytes, measured | Chosen. A history is readable without the generator. |

Plans still depend only on the seed and the generator's index, so two commits get the same arrivals.

Files consist of checksummed 64 KiB blocks with their write time. Readers decode blocks in parallel,
and a step of `--saturate` skips the blocks of earlier steps.

## The order of the replay

Absolute updates and lower bounds need a serial order. A transaction holds its locks from before
its commit request until after it, so the initiators' request times are such an order, with
reservations too: a credit is applied after its request, and a debit before. No evidence from the
coordinators is needed.

The first stage writes each branch with its outcome to a file of its database. The second sorts and
replays one database at a time. Only these files travel between machines. Ten million checkouts take
6.5 s and 2.7 s on 32 cores (51 and 59 CPU seconds), and joining their settle times takes 0.4 s.

On several machines this order is as good as the clocks' agreement. Two conflicting requests are at
least two consensus rounds apart, and an error can only produce a false violation or replay two
writes in the wrong order, which again shows as a violation.

## The audit trail

| Option | Verdict |
|---|---|
| A listener in `quorate-jdbc` that reports row images | Not built. The code under test would be its own witness, and a second undo would go unseen. |
| The service inserts audit rows | Not built. It cannot see phase two, and the wrapper would undo the rows. |
| Triggers, with the transaction id, branch index and term in session state | Chosen. |

One local transaction of phase two serves many global ones, so a trigger cannot name the transaction
of an undo's write. The first design inferred it by matching inverse values, which is ambiguous for
equal deltas. A trigger on the deletion of undo records gives the end of each transaction exactly,
and the term of its order for check 6.

A skipped undo is invisible in the final rows if a later absolute update overwrites it. The audit
check therefore also requires that the first write under a new lock finds the last committed value.

## Memory participants

All databases live in the load process, so a signal cannot fault one instance. A kill aborts the
instance's client and drops its callbacks, and a pause queues them. A paused instance's client still
answers pings, which a stopped process would not.

Unique keys count upwards within each database. Rows then fit in lazily allocated pages; hash maps
of random keys would all rehash at the same moment, under their databases' locks.

With a client that answers at once, planning, four branches, phase two and the history cost 6.6 µs
per checkout on one thread. Almost a third of that is the cache miss on each of 34 million rows.
