# Second reading of `BusyTableReadTest` and `LoopAssignmentTest`

A model that wrote neither the tests nor [their repairs](loop-and-permit-tests.md) read both.

## `BusyTableReadTest` against 56d60d96: it proved less

Release 0.4 answered a REPEATABLE READ report whose second query met an undone insert, after a local write had changed the result of its first query. Two tests asserted that.
One was changed to assert the failure, and the other lost first its undone writer and then the local write. So nothing recorded that the behavior is a regression.

Both cases are back with the assertions of 0.4, as expected failures: `firstRepeatableReadKeepsItsSnapshotAfterAnUndoneInsert` and `lastQueryWithoutAPermitKeepsItsSnapshotAfterAnUndoneInsert`.
The other changes are stricter, or add cases.

**The report still fails with 40001.** It needs the second query's result on the old snapshot without the insert. These options were compared by reasoning, and none was built:

| Option | Verdict |
|---|---|
| Omit the returned rows that no longer exist, as 0.4 did | [Gave wrong answers](../decisions/reads/busy-ranges.md) |
| Answer from a new snapshot | The results would be of two states |
| Delete the inserted rows inside the reader's transaction | That meets the latest version of the row, which the undo has removed. It also takes locks |
| Validate the first query's whole table | Each read by key at MySQL's default level would wait for all writers of its table |
| Shadow the table with a common table expression that omits the inserted keys | Sound for a query without views or routines, beside writers that only insert. It needs the classification of every record in the snapshot, and a rewriter of queries |

The last one is left to try. The failure is an error that a retry ends, not a wrong answer.

## `LoopAssignmentTest`: it is as strict as it can be

The five expected costs agree with `checkout.toml` when computed again by hand. They use the estimate's weights of 5, 6 and 1, so the test checks the rates, the shares and the assignment, but not those weights.

The dropped assertion cannot return. With one database of each large service on every loop, a loop with a `coupon` database costs 31.3 against a mean of 30.4, which is 3% above it. The test requires 2%, at six loop counts.
