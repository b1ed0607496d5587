# One memory budget per node

Status: current.

## Problem

Release 0.1.0 limited open transactions to 250,000 per group. A node holds twelve groups in one heap, and the count ignored branches and keys. At 2.3 million
four-branch transactions all replicas, which hold the same state, ran into full collections together, lost their leaders, and so could not free anything.

## Options

| Option | Verdict |
|---|---|
| Read the heap's occupancy after collections | Includes old garbage: it still showed 1,042 MiB a minute after the state had shrunk to 52. The cluster would not recover, and the simulator could not run it |
| An equal share per group | Needs no shared counter, but one database's backlog of 10 million orders is most of a node's budget |
| **Estimated bytes, summed per node** | Chosen |

- The estimate is counts times object sizes, charged every 10 ms. Entries that are not applied count 24 times their size, so a burst cannot pass between two charges.
- Only leaders refuse, but with more than three nodes a follower can fill through groups that its leader does not host. So followers above half of their budget report it.
- A fixed share for backlogs would be exceeded by two dead databases. A backlog may instead be 16 times the free memory, as a port's queue in a shared-buffer switch. One takes
  at most 85% of the budget, and any number leave some room for begins.
- Log entries were the other half of the problem: 12 groups times 32 MiB do not fit a 512 MiB heap at a restart. Their limits now follow the heap.
- A follower that loads a snapshot held the old state and the new one. It now drops the old one first.
- `-Xmx512m` did not even start, because of `-Xms1g`, and the young generation was a fixed 640 MiB. It is now a quarter of the heap.

## Measurements

Three nodes and the load on one 8-core virtual machine, fsync on. For 50 s, 40,000 transactions/s with four branches and a 60 s timeout are opened and never decided. Single runs.

| Heap | Variant | Accepted | Estimate (MiB) | Heap after a young collection (MiB) | Longest pause (ms) |
|---|---|---|---|---|---|
| 2,400 MiB | One key per branch | 844,275 | 1,024 | 1,122 | 228 |
| 2,400 MiB | A node is down for 20 s, and the participants exit | 843,913 | 1,024 | 1,288 | 340 |
| 512 MiB | One key per branch | 143,976 | 174 | 227 | 117 |
| 512 MiB | A node is down for 20 s | 143,639 | 174 | 243 | 147 |
| 512 MiB | 1,000 keys per branch | 979 | 189 | 221 | 106 |

No run had a full collection or lost a node. With participants, begins succeeded again as soon as the first transactions timed out. Without them, 3.4 million undos stayed
in 721 MiB of the budget, and the heap peaked at 1,778 MiB.

## Limits

- The sizes assume compressed references, which heaps of 32 GiB or more lack.
- If open transactions with very many keys fill the budget and then roll back while their database is down, begins stay refused until it returns.
