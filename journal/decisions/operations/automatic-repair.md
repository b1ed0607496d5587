# Automatic repair of a lost node

Status: current.

## Problem

Nothing re-replicated. For 83 s after the loss of one of nine nodes, its groups had two live replicas beside two empty nodes of the same zone, and a second loss stopped them.
`node remove` repaired 18 groups in 30 s without a failed transaction, but only when an operator ran it.

## Who decides

| Option | Verdict |
|---|---|
| An elected controller that runs `MembershipAdmin` | It blocks on sockets, so the simulator could not run it, and a node would need an operator's rights. It stops with the group that elects it |
| A controller that sends moves to the leaders | New messages, and each leader must still check the move against its own log |
| **Each leader repairs its own group, from a plan that all compute** | Chosen. The routes that gossip already carries give the members, and `ReplicaPlan` the targets |

Leaders can have different views, so nothing unsafe depends on the plan. A leader replaces a member only if its node has heard no gossip from it for the delay, and its own replication has also failed for a fifth of that.
Silence is counted in the node's own rounds, so its pause makes nobody lost.

**Pacing.** The plan orders all moves of the cluster. A leader starts when its move is first, or when it has kept its position for a fifth of the delay per earlier move. So one group moves at a time, and a leader that disagrees delays the others for a minute instead of forever.

## The order of the changes

| Order | Live voters, of all | Verdict |
|---|---|---|
| Add, promote, remove, as the commands do | 3 of 4 in between | The quorum needs the new node too. That is in the lost node's zone, whose loss would stop the group |
| Remove, add, promote | 2 of 2 during the whole catch-up | The lost node could not stand in if it returned meanwhile |
| **Add, catch up, remove, promote** | 2 of 2 for one commit | Chosen. Raft treats a lost incarnation the same way |

Raft promotes a learner by itself, so the leader asks its host which voter the learner replaces. Without that, `RepairKeepsTheLiveMajority` fails in 14 of 15 seeds. [The measurements](../../measurements/cluster-operations.md#repair) have a repair under load.

A return moves a replica between two live nodes, like `node rebalance`, and has four voters for about one tick. It starts only while all members answer. Only joint consensus would close that window.

## State

A move is stored in the new member's Raft metadata: whom it replaces, and which node had the replica first. So the next leader continues it, and a returned node gets exactly its own replicas back.

A general automatic rebalancing would need no state, but would fill a node that an operator has started for `node replace`, and refill one that `node remove` is draining.
My first design derived "in progress" from the original node being a member again. It would have removed the substitute during an operator's `node rebalance`, whose own removal is then refused.

The pause is one rising number in each node's metadata, odd while paused, and spread by gossip. Before each move the leader asks a quorum for it and for the exclusions of `node remove`, because it may have been cut off during the command.

At format version 3 nothing is repaired: a node of release 0.3 would neither finish a move nor pass on a pause.
