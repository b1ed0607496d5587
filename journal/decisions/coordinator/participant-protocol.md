# One participant protocol

Status: current.

**Problem.** Fencing, barriers, conflicts and missing records were written four times: for JDBC, try-confirm-cancel, the benchmark's memory
databases and the simulator. The simulator therefore checked none of the code that users get, and a fix for lost records would have been made four times.

**Decision.** `BatchExecution` holds the rules, over a `BranchStore`. JDBC and try-confirm-cancel supply one store each, and the two models share a third.

- *One execution strategy* did not fit. A database gains from one transaction for a batch, and callbacks must run concurrently. Try-confirm-cancel gives each
  order to the same class as a batch of its own.
- *Bisection* found a failing order in the first release, at one lock timeout for each halving: 11 for 1,024 orders. Orders run in sequence, so the failing one is known,
  and costs one timeout. Bisection remains only for a commit that fails.
- The models have no transactions. They can be rerun after a failure because an applied record is a barrier by then.

Up to two in five simulated databases now have an instance that blocks, fails or never reports its orders for the whole run. With the old preference for an instance that
blocks orders put back, 5 of 120 seeds fail; without it, 3,000 pass.

## The connection of phase two

Phase two keeps one connection, which no pool validates. Behind a proxy that went silent, no undo ran for 190 s, and on a primary that had become read-only none for 65 s.

| Option | Judgement |
|---|---|
| Return the connection to the pool periodically, or after a failure | The pool lends the same one again, and a thread that waits for the undo can take it |
| A fixed network timeout | An undo with one slower statement would never finish |
| Close it after a failed batch, validate it after an idle second, and double a 5 s timeout while it keeps expiring | Chosen |
