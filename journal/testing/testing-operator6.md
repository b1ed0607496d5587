# Operator's tools at c552c87f, with TLS and network partitions

A model ran these tests on five busy cores, so no time bound was judged. Each node had its own network namespace; the scripts need root.
Each find failed at least twice, and its control passed once. Causes are from reading the code. No confirmed commit was lost.

| Find, worst first | Result |
|---|---|
| 04 | `recover resolve` with the documented URL stores a wrong generated value on MariaDB if the pool has another time zone |
| 01 | `status` is `healthy` and `/ready` 200 while a follower cannot answer its leader; the next step of a rolling restart stops all groups |
| 03 | `recover resolve` always fails if one statement of the undo takes over 5 s |
| 06 | `recover show` says "No row has changed since" for a parked debit whose row was deleted |
| 02 | A client that has not yet begun a transaction loses the cluster if all nodes are replaced |
| 05 | A rolling restart that waits for `/ready` loses the console's history |
| 07 | `resources rebind` and `resources retire` reject `--json` |

## What held

Scripts are in `procedures/`, one run per row or variant. The load is transfers between PostgreSQL and SQLite with two actions. The audit compares replies, outcomes, ledgers, balances and callbacks.

| Procedure | Second fault | Transactions |
|---|---|---|
| `add`, `replace`, `remove` and wiped disks, with 3 and 5 replicas | Six kinds of partition, kills, pauses | 6,973; 4,885 |
| Replica count 1 to 3 to 1; backups of one node from before membership changes; `retire` beside a paused instance | Kill of all nodes | 1,671; 978 |
| Lost majority of 5 replicas with `--down`; restore of all 5 nodes, with a revocation | Partitioned survivors; replaced nodes return | 1,416; 806 |
| New authority, an OpenSSL certificate, revocation of a service and a node | Partitions | 1,895 |
| Upgrade from bee8636 (3 replicas) and dbde1d7 (5), after a `replace` | A partitioned, lagging node | 1,716; 2,634 |
| Console in Chromium, through a local TLS proxy: three health states, `Not current`, conflict, search | Pauses, partitions | 1,819 |

All 24 local transactions that were open during a `rebind` were refused. `recover resolve` was exact for 4 table shapes of a PostgreSQL dump.
`demo`, `dev`, `mvn install`, `build-release` and an unprivileged installation under another prefix worked.

## Observations and leads

- After the loss of 3 of 5 nodes and a restart from an empty log (2,850 transactions), the audit failed: `rollback` refused 3 orphans whose rows had changed, as documented, and the script did not repair them.
- In that run the first `node replace` also reassigned the other lost nodes' replicas, so the second new node got none.
- With one replica per group, moves raised two terms to 148 and 200, probably through a new node's startup balancing. That did not repeat with three replicas.
- A partition ended one `node replace` with the revocation refusal instead of a retry. `node configure` copies no `[raft]` timeout (read only).
- Not tested: systemd, `check-release`, MySQL, alerts, wrong clocks, zones, a certificate imported into the browser, and a partition during a database restore.
