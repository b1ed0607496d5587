# fixes27: ef5380c9, 562b5d9a and 8fad5dbd, tested at c46cc295 against 8c50b7a4

## Finds

1. Wrong answer, regression of ef5380c9. After a restart on a log of 8c50b7a4, 8 and 13 of 20 committed transactions with markers are reported as rolled back. Their rows remain. Only logs of unreleased builds are affected.
2. Needless failure, regression of 8fad5dbd. With a constant 25 ms fsync and branch counts that rise from 1 to 30, up to 54% of transactions are refused; 8c50b7a4 refuses none.

The README's known issues still list the three fixed cases: the repeated call with mixed writes, the removed node that remains a voter, and seed 9300875.

## What held

- 3,000 random call trees with several repetitions each: all 1,214 with duplicate writes rolled back, all 1,615 without discarded writes committed, and every row count matched its outcome.
- Five additions, removals and replacements under partitions and load: 1,438 transactions, no problem.
- Forced recovery and two replacements: 2,065 transactions, no problem.
- Removal of a dead node beside a rebalance, repeated commands, and later use of a mistyped id.
- Two concurrent removals from four nodes both timed out. Then one succeeded, and the other was correctly refused. Every group kept three voters.
- An fsync latency that rises from 25 to 250 ms: 4,600 of 4,600 commit, on both commits.

## Changed tests (read, not run)

None is less strict. `ReceiptTest` moves its assertions unchanged into a helper, `RepeatedCallTest` loses an `@ExpectedToFail`, and the others only gain cases.

## Leads, not run

- Find 1 with clients of both builds, or with a decision that has not reached the resource's group, which might undo rows.
- A receipt grows by 12 bytes per listed callee, so about 680 exceed an 8 KiB header limit, far below the documented 10,000.
- A removal that is killed between the exclusion and its last step; the new CLI against nodes without `excludedNodeIds`.
