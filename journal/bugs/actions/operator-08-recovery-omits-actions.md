# The recovery procedure omitted try-confirm-cancel

**Found by.** A model, testing the real system (operator/08).

**Symptom.** After a restore of the nodes, a committed action was neither listed nor confirmed, and no command could end it.

**Cause.** The `recover` commands read only `quorate_undo`, and the listing did not compare the resource or the cluster with the database.

**Fix.** They open a `BranchRepair` for the named resource, which checks both. Only the service has the callbacks, so `ActionRepair` makes
the records due; a commit gets the new try state `COMMITTED`. An instance runs them like repeated cancels, in the order of the calls or its
reverse. An instance of 0.2 fails on that state, and so cannot cancel it.

**Test.** `TccParticipantTest#operatorEndsBranchesForWhichNoOrderWillCome`.
