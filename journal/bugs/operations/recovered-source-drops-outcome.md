# A recovered source acknowledged the outcome of a resource that had left

**Found by** a model that tested the real system, as a lead. Another model reproduced it in a unit test.

**Symptom.** A transaction wrote in group A, and the resource moved to B. A lost that move in a forced recovery. The transaction then rolled back, and B got no undo, although B and the home group were intact.

**Cause.** A home group sends an outcome to the group that enlisted the branch, which redirects it (G4). A had lost the redirect, and acknowledged. The home group forgot the transaction, so B's next sweep would discard the branch without an undo (R5).

**Fix.** A recovered group still applies the outcome, but answers it with a redirect unless the resource has stored a checkpoint since the recovery. That names the group itself until all groups have answered a `LocationInquiry`,
or the group that has answered with a later epoch. The queries now carry the resource's id, because A may have lost its name too. Only the leader's answer changes, and no log entry does.

| Rejected on paper | Reason |
|---|---|
| B's enlistment updates the member's group | The sweep of A's outdated copy would change it back, and a decision can precede B's sweep |
| B undoes a non-member whose transaction has rolled back | It would take 30 s, and a commit would still lose its events and deferred credits |
| A drops the delivery until it knows the owner | That also holds back the votes and enlistments of other resources |
| Redirect to the owner that the answer names | That group may not have installed the resource yet, and would acknowledge too |

**Cost.** After a forced recovery, the home groups retain such transactions and repeat their outcomes, at intervals of up to 5 s, until all groups have answered.

**Tests.** `ResourceMoveTest.outcomeReachesTheNewOwnerAfterItsSourceHasLostTheMove` and `recoveredOwnerAcknowledgesAnOutcomeWithoutAnInstance`.

**What remains.** It needs format version 5. A store of actions has no checkpoint, so it counts as confirmed while an instance is attached to A, as one is that has missed the move.
Otherwise every election in a group that was ever recovered would make that store's outcomes pile up while any group is down.
