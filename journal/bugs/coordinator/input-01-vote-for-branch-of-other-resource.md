# A service voted for the branch of another resource

**Found by** a model that tested the real system (input/01).

**Symptom.** A caller sent a read-only vote with its callee's branch id, and the callee's debit survived the rollback.

**Cause.** The resource leader authorized the resource, but relayed the vote without it, and the home group matched votes and enlistments by branch id alone.

**Fix.** Rule R16, from format version 5 on. Checking only at the resource leader would not do: a new leader does not know which of its branches were accepted, and the caller could enlist the same id in its own resource.

**Test.** `ImpliedVoteTest.voteThroughAnotherResourceDoesNotPreventTheUndo` and `branchIdOfAnotherResourceIsNotGranted`.

**Cost.** Eight bytes for each relayed vote. An ordinary checkout relays none.
