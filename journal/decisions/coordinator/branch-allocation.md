# What a branch allocates

Status: current.

## Problem

At 20,000 checkouts/s with SQLite, the services' collector took 2.3 to 3.5 of 32 cores. Their CPU profile had no hot method: its largest Java entries were
iterators and first reads of new objects. An allocation profile explained both. The services allocated 203 KB per checkout, the three nodes 78 and the load 10.
That is 50 KB per branch, so twenty branches replace a core's second-level cache.

## Changes

async-profiler, `checkout.toml --scale 0.1`, one run before and one after. The shares are those of the first profile; the changes were not run one by one.

| Source | Share | Change |
|---|---|---|
| Hash sets, most of them empty or with one element. `LockSet` alone has three, and a branch creates over ten of those | About 30% | `CompactSet`: an array up to eight elements |
| Tokenizing each prepared statement again, to find its highest parameter index | 4.3% | A cache by SQL text |
| The frames of a stack walk | 4.2% | An estimated depth of 20 instead of 48 |
| A pattern that was matched against each statement, to separate a savepoint command from leading statements | 2.2% | Skipped on SQLite, which has no leading statements |
| The pattern of the transaction header | 1.2% | A parser by position. A test compares it with the pattern |
| Removing and adding a statement cache's entry for each execution | 0.7% | A slot that stays in the map |

The second profile shows 118 KB. It also contains other changes of that day, which replaced some streams and the lookup of the SHA-256 provider.

## What remains

No site has more than 5%. Most are the objects of one local transaction: `LockSet`, `Capture` and `StepRunner` for each step and again for the commit,
`Session` and its eight helpers for each borrow, `ReadTracker` and `ContextReads`.
