# Membership changes and forced recovery as commands

Status: current.

## Problem

`node add`, `remove` and `replace` change many groups, and must survive an interruption of the command, of a leader or of the
operator's machine.

## Options

| Option | Verdict |
|---|---|
| A stored plan that a controller in the cluster executes | It needs a place to store the plan and an elected controller, and its own recovery. Not built |
| A plan file on the operator's machine | A second run from another machine cannot see it. Not built |
| No stored plan: derive the target from the current members at every run | Chosen |

`ReplicaPlan` drains a node, trims or fills each group to its replica count, and evens out the counts. An interruption leaves at most one
group with an extra member, which the next run trims. A property test checks that a finished plan is a fixed point. The cost is that two
commands at once can work against each other; Raft keeps that safe, but a group can end up with too few or too many members until
`node rebalance` is run.

The status shows the latest membership, which may not be committed. `remove` therefore asks every group to confirm the removal before the
node is forgotten, although the plan says that nothing is left to do.

## Forced recovery

Recovering a group that still has a majority destroys entries for no reason, and with more than three nodes only some groups lose
theirs. The command therefore asks the running nodes, refuses a group that has a leader, and changes nothing without
`--accept-data-loss`.

A group cannot list the undo records that it has forgotten, and its cleanup backlog cannot be searched by id. `recover undo-records`
reads the database, asks the groups which transactions still hold locks there, and reads the database again, so that transactions that
settled in between are left out. Records of committed transactions whose cleanup is still queued can remain in the list, so
it also prints the size of that queue.
