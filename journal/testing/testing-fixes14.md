# Test of ten fixes at 36ee6555

A model ran these tests, with the unchanged programs as separate processes on four shared cores, so no time bound was judged.
Each find failed in 2 of 2 runs (03: of each trigger), and each control passed once. Causes are from reading the code.

| Find, worst first | Commit | Result |
|---|---|---|
| 03 | bd1f12a6 | `recover resolve` refuses the orders that are parked for it, also after a plain upgrade with tenant schemas. The documented `keep` then leaves the rolled-back write |
| 01 | Older; promised by 413af6d8 | PostgreSQL: recreating a function creates an empty `quorate_undo` in the first schema of the search path, which hides the real one. A pending undo is parked as lost |
| 02 | bd1f12a6, a regression | MariaDB: a permitted write is parked at its rollback if only the account of phase two sees another `quorate_resource` |

## What held

`held/run CHECKOUT NAME`; one run each.

| Commit | Test | Result |
|---|---|---|
| ddabd859 | `close`: 11 ways to end a transaction, 132 clients, 2,520 transactions | Delivered outcomes expire. Those of a cancelled, timed-out or interrupted call, or of an aborted client, stay. `close` took at most 48 ms |
| ce9a77c9, 3b9935f5, 50575561, 36ee6555 | `commands 12` and `commands 200`: lists, retire and revoke with a killed node, a paused node and no majority | 15 of 15 exit codes right in each; `/health` answered 30 of 30 beside 100 waiting requests |
| ce9a77c9 | fixes11/01 and 02, its `tls_operations`; `resource_list` (operator5/02) | Pass. After a forced recovery, `certificates revoke` fails until a majority of the nodes runs, as documented |
| 16fc2a8c | fixes11's `disk_stall`; 200 groups with 512 MiB and lost nodes, without load | Commits resume within 2 s; no node failed |
| c4cac7ef | fixes11/03, core5/02 | Pass; 35% of the budget stays in use |
| bd1f12a6, 413af6d8 | `renamed` and `dump` (operator5/03 and 01); `search_path_upgrade`; `schemas`: second schemas on three servers, and accounts without `EXECUTE` or rights on the sequence | Pass, apart from the finds (`schemas` exits with 1 for find 02, and prints expected refusals as errors) |
| All | `upgrade bee8636 3`, with killed nodes and every kind of unfinished work | 4,013 transactions, no violation |
| All | `recovery 3` | Lost majority: 1,149 transactions, no violation. After the restore of all nodes from an older backup it exits with 1: 4 committed transactions of 2,558 are reported as rolled back, with the right rows. That is the documented loss of a forced recovery, as in operator5's observation 1 |

## Changed tests (step 5)

| Test | Commit | Verdict |
|---|---|---|
| `HostResolverTest` | ce9a77c9 | Stricter: the same intervals at 32 start times instead of one. The other two cases keep their assertions |
| `RevocationTest` | ce9a77c9, 3b9935f5 | As strict: the only edit of an existing case moves the encoding into a helper. The rest are new cases; one is expected to fail, and is in the README |
| `MemoryBudgetTest` | c4cac7ef, 98429c4e | Stricter: only new cases. That of 98429c4e covers the refusal at a full budget again, which 72df9fe3 had replaced by one at 90% |
| `DatabaseBindingTest.requestInProgressDoesNotOutliveItsRetiredResource` | 36ee6555 | As strict: it waits 3 s longer. In a scratch copy whose `GroupState.getResource` throws for a retired resource, it fails both before and after the change |
| `BranchTest`, `TransactionTest`, `PhaseTwoTest`, `MembershipAdminTest`, `RepeatedRequestTest`, `ElectionTest`, `HeapLayoutTest`, `HostAddressCacheTest`, `OperatorCommandsTest`, `UndoEncodingTest`, `DatabaseMoveTest`, `RenamedSchemaTest` | The others | No line removed or changed, by the diff's counts. `RenamedSchemaTest` bypasses the CLI, and so misses find 03 |

## Not tested, and leads

Only read: failed claims and refused votes (ddabd859), 4e06be71, MariaDB's recreated sequence, and the heap under load near its group limit. Leads, all by reading:

- `advanceUndoSequence` runs after the sequence is visible to other instances, is not repeated if it fails, and is skipped if an operator runs `quorate schema mariadb`.
- Only `wrap` recreates MySQL's procedures, so a running service that fails over to a replica seeded without routines should fail until its restart.
- Moving only the `quorate_` objects to another schema makes pending records look renamed, and maps their tables to that schema.
- `HeapLayout` divides by the nodes in the node's own file. A joining node that lists one peer is charged for all groups, and after removals the survivors are charged too little.
- `HostAddressCache` never expires. If a seed's name is deleted and another cluster reuses its address, a new client of that JVM can reach that cluster, or be refused for good.
