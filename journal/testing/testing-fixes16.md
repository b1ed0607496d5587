# Test of 7e7e77ec, 3f8a75b4 and 046c081d, at 046c081d

A model ran these tests, with the unchanged programs as separate processes on four shared cores. It found no lost data and no wrong answer.
Each find failed in 3 of 3 runs, and each control passed once. Causes are from reading the code.

| Find | Commit | Result |
|---|---|---|
| 02, low | 046c081d | A refused `recover resolve ... rollback` of a parked undo makes the next `restore` fail with a false reason. `retry` and `restore` then work |
| 01, very low | 3f8a75b4 | A refused `node remove` of an unknown id fences that id, so `node add` fails |

## What held

`held/run CHECKOUT NAME`; one or two runs each.

| Test | Result |
|---|---|
| fixes14/01, 02, 03 | Pass |
| operator5/05 | 8 of its 10 races ran before the tester's timeout. No group kept the removed node; the fence refused 6 rebalances |
| `load`: a removal beside a rebalance, a destroyed node, a killed service, a replacement | 647 transactions, no violation |
| `removals`: a running, removed, paused and revoked node | Pass, apart from find 01 |
| `slow_store 800 postgresql` | 20 transactions with 60 branches settle, each with the right callback |
| `backlog`: 1,000 undos of five branches, with a killed leader | 10 local writes overtook the backlog, in 2.5 to 3.6 s each. Rows are right, and no barrier is left |
| `accounts`: 12 statements on each of three servers, in a schema that phase two cannot use | Only the global write is refused |
| `resolve_comparison`: versions, debits and cascades on three servers | `recover resolve` with `keep` gives the same rows as `retry` |
| `parked`: five orders of `recover resolve` and the choices | Rows are right. `retry` after `recover resolve` parks again, and `keep` ends it |

## A measured cost of 7e7e77ec

`network_stall 4.5`: the store stalls for 4.5 s while one callback hangs. In 1 of 4 stalls, an unrelated confirm waited 9.0 s after the stall had ended.
A service of f0d70efe waited at most 0.8 s in 4 stalls. The journal records this cost. By the formula, each unvoted branch of an undo adds the stall's duration again, without a cap.
Stalls of 8 s exceed the store's network timeout, and delayed the confirm by at most 1.8 s.

## Changed tests (step 5)

| Test | Verdict |
|---|---|
| `PhaseTwoTest`, `TccParticipantTest`, `DatabaseMoveTest`, `LeastPrivilegeTest` | Only new cases |
| `MembershipTest`, `UndoRecordCommandsTest` | As strict: helpers were generalized, and no assertion changed |
| `ReplicaRequests` | Decodes the reply as `Object`, so it no longer checks the reply's type. The value was already ignored, and refusals still throw |
| `RenamedSchemaTest` | As strict: it follows the reworded message |

## Not tested

Removals during a partition or a restart, or with over 64 groups; parked confirms of 0.2; PgBouncer; slow stores other than PostgreSQL; a backlog at its limit.
