# Why a checkout keeps 13 round trips

Status: current.

**Problem.** With [the early acceptance](early-acceptance.md), a checkout with four remote branches has two round trips for its begin, two for each branch, and three for its commit. At full size the begin took 31 ms of 327, and the commit 42.
None of the designs below was built, so their gains are counts, not measurements.

## The begin

A local first branch [already carries the begin](deferred-begin.md). A remote one needs the id in its header before a quorum has answered.

| Design | Saves | Why not |
|---|---|---|
| The leader sends the predicted id at once, and confirms it later | One round trip | A leader in a minority hands out ids. A lost id can be issued again if the next leader's wall clock is behind. It adds a reply |
| Spare transactions: each begin also logs the next one, and a later command sets its deadline while the first call runs | Two | A client in a minority calls a participant before it is refused. `begin` must keep blocking, so only `beginDeferred` would gain. Unused spares would need exceptions in the admission window, the statistics and the retention of outcomes |
| The callee's first acquire carries the begin, in the callee's group | Two, and one enlistment | A repeated call can begin two transactions, and the empty receipt of the second hides the first. Initiators would commit in every group, with about one frame each |

All three let a call leave before a majority has accepted the begin, which weakens the promise that a minority refuses. None helps a service whose first statement is local, such as the Spring example.

## The commit

The second entry proves that a majority saved the first before the deadline ([K60](../../bugs/coordinator/K60-commit-saved-after-timeout.md)).

| Design | Why not |
|---|---|
| Answer after the first entry if the deadline is far away | If all nodes then lose power, the disks equal those of a run whose syncs stalled past the deadline |
| The leader appends the second entry after its own sync | That proves nothing about a follower, which may receive both entries late |
| A follower syncs a mark of the time at which it knew of the commit, and elections collect the marks | It looks sound, and trades one round trip for two syncs in series: about 1.7 ms on a 1 ms link. It changes elections, the stored state and the expiry of a `COMMITTING` transaction |
| A follower answers the client | Half a round trip for each wait, but every client needs more connections and packets |

A commit does not wait for any vote: the receipts imply them (M4).

## Entries and messages

The number of entries follows the number of turns, and not the protocol. A checkout has 10 entries at 2,000/s, 2.7 at 10,000/s and about one at 24,000/s.
In a profile at 10,000/s, the coordinator module was a third of a node's processor time, spread over many methods.
