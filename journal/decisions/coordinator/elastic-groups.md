# Adding groups and moving resources

Status: current.

## Problem

The group count was fixed at `init`, and a name fixed a resource's group. A cluster of three groups could never use more than three cores for its leaders, and two busy databases that hashed to one group shared its core.
The rules are G1 to G5 of [the protocol](../../../docs/internals/protocol.md#new-groups-and-moves).

## Founding a group

| Option | Verdict |
|---|---|
| Group 0 logs the id and the members, which then found it | A founder with a restored disk would found it again and forget its votes. It also needs group 0 |
| A forced recovery from an empty log | Its term is the Unix time, which raises the group's checkpoints to 2^62 for good |
| **One node founds it alone, it gets its members, and then the count is published** | Chosen. Every later member is an ordinary addition, and no client sees the single replica |

The price is that every node must answer, since a silent one could hold an earlier attempt.

While the group has one or two voters, one lost disk ends its quorum. The survivor's log then kept every later `groups add` from founding the group, and a forced recovery refused its id.
No client has used such a group, so the command now deletes its replicas and founds it again. Allowing the forced recovery instead would need a stopped node, and has the term of the second option.
The deletion is limited to the term that two consecutive statuses showed without a quorum, so a paused command cannot delete the group of a later one.

## Moving a resource

The first plan was to answer each outstanding request with `MOVED`. Those are spread over lock queues, dependency waits, priority queries, held votes, checks and claims, and each new kind would have to remember it.
Instead the source closes the resource's connections. Clients already repeat everything after a change of leader, and a new leader already derives its state, so the move reuses both. Other resources on those connections pay one reconnection.

One request needed its own handling: the wait for phase two has no attach, and took an unknown resource for a settled one. A new request that names a resource without an attach must ask `AttachedResources.isElsewhere`.

| Question | Options | Choice |
|---|---|---|
| Who delivers an outcome after the freeze? | The source stores and forwards it, or the home group repeats it | The home group. It already retries until an acknowledgement, so the source needs no queue |
| How do indexes continue? | The target jumps its indexes above the source's, or values carry an epoch | The epoch. The source's index keeps rising, and a client that has not noticed the move would take read positions from it |
| Is the group id enough as a tag? | | No. Terms and declaration versions must rise when a resource moves back |
| Where do clients find the owner? | A directory, or a chain of former owners | The chain. A directory would be one more group that every start needs |

A checkpoint has no spare bits, so its offset is set at the installation. That keeps checkpoints contiguous, and a replica's older checkpoint maps to an index before the installation, which is stale.

## What failed

In a simulated failover trial, a resource moved ten times a second, and one client took 2,190 ms to reach it: each move closed the connection that it was opening. The first response was to leave 500 ms between the trial's moves, since no single command moves one resource so often.

That hid a defect: nothing bounded the delay, and a script or concurrent commands can move at that rate. With the original timing, 3 of 143 trials failed (seeds 4032, 6542 and 10402), each after over 3,200 ms, which in seed 4032 lasted until the moves stopped.
The trial has its original timing again, and a leader now starts no freeze for 500 ms after its last freeze or installation. All 143 then pass.
The limit is for each group, because a freeze also closes the connections of a client's other resources. Its cost is that a group gives up at most two resources a second.

## Checks

[The measurements](../../measurements/cluster-operations.md) have the pauses under load. Each of these faults was added on purpose:

| Fault | Simulator seeds that fail | Test in `ResourceMoveTest` |
|---|---|---|
| A frozen source applies an outcome (G4) | 10 of 10 | Not run |
| A fencing term lacks the epoch (G5) | 5 of 10 | Not run |
| A position of another epoch counts as current (G5) | 0 of 20 | Fails |
| No sweep follows the installation (G2) | 0 of 20; the periodic sweep releases the lock later | Fails |

Once, 357 cases of the real-server tests for prepared branches, replicas, reservations, undone reads and the outbox ran while a thread moved each resource about four times a second, 1,199 times in all.
Six tests failed, and [none showed a wrong result](../../testing/testing-cluster-operations.md#six-failures-under-forced-moves). Three assume a fixed term, a resource that is always listed, or a reader that is still waiting. The other effects are real, and come from a move making every waiting read stale:

- The repeated read also waits for writers that arrived after its first attempt (two tests). Those tests decide them only afterwards, so the reads timed out.
- A failed debit waits at most twice for a deferred credit of release 0.2. Two moves during one debit used both waits, and the debit was refused just before the credit was applied.

## Not done

| Limit | Why |
|---|---|
| A resource with over 8 MiB of state cannot move | Its pages are one entry. A stream would need a source that serves while it copies |
| The target reserves no memory | 8 MiB is small against any budget |
| A move to a group that then loses its majority waits for it | Resuming at the source would need proof that the target never installs it |
| Groups cannot be removed | Transaction ids name their group for as long as an outcome is retained |
