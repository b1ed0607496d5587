# Sharding: home groups and resource groups

Status: current.

**Problem.** One Raft group runs on one thread and one leader's network card. Seata has one group and
saturates near 3,500 checkouts/s. The target is 400,000, so transactions and locks must be split.
A cluster can now [add groups and move resources](elastic-groups.md); a name decides only a resource's first group.

## What is split by what

| Option | For | Against | Verdict |
|---|---|---|---|
| Locks by hash of the row | Even load, even for one huge database | A branch with two rows needs two groups, so its locks are not atomic; a database would take orders from many leaders, with a term row and a pacer for each | Rejected on paper |
| Locks in the transaction's own group | No traffic between groups | Two transactions in different groups never see each other's locks | Unsafe |
| Transactions by id, locks and phase two by database | One round for all keys of a branch; one term to fence and one pacer per database | Sync, vote and resolve cross groups; one database is limited to one group's thread | Chosen |

## Which group owns a database

- A plain hash of the name puts 120 databases on 12 groups like balls in bins: mean 10, expected
  maximum about 15, so the busiest thread limits the cluster at two thirds of its capacity.
- A directory in group 0 would balance exactly, but a service could not start while group 0 is down, and
  the assignment would be more state to lose in a forced recovery.
- Chosen: hash of the name without its trailing number, plus that number. Sharded databases are numbered,
  so each service's shards go round the groups and differ by at most one per group. It needs no state.

A resource's id is the first 64 bits of the SHA-256 of its name. A dense id from the log would be 7 bytes
shorter, but a forced recovery could hand it to another database while clients still use it.

## Transaction ids

The design has ids dense within a term. Putting the term in the id leaves 32 bits for the sequence, which
one busy group uses up in 36 hours. Instead the sequence skips 2^24 numbers per term. Forced recovery raises
the term by 2^16, so ids that were lost with the log are not issued again, and an id in a gap is answered
EXPIRED.

## Traffic between groups

The first plan was one message and one reply per sync, vote and resolve: 24 per checkout, each with a timer.
`GroupChannel` instead batches them into deliveries with one acknowledgement that lists only the exceptions.
The receiver logs the delivery as it arrived. R1 needs no state per branch: the acknowledgement names the
sender's term and the delivery. Acknowledged resolves are not logged one by one; the home leader counts them
in memory and logs eight bytes to forget the transaction. A new leader just sends them again.

## Snapshots

Serializing on the event loop would cost an estimated 200 ns per object, 700 ms for 3.3 million undos of a long
outage, and so an election. Copy-on-write by epoch needs a check in every mutator. Chosen:
transactions and participations are immutable records, so a snapshot copies an array of references, and the
lock table is derived from them on restore. Each update allocates a new record, which the young collector
reclaims. Transactions later became copy-on-write after all, since one method finds them for every mutator; see
`journal/measurements/coordinator-cpu.md`.
