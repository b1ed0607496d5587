# The status was healthy while the target of a move had lost it

**Found by** a model that tested the real system (tester-operator/07).

**Symptom.** Every call failed with "lacks the resource's latest move", and the status listed neither the resource nor a problem.

**Cause.** Only a resource's binder reported that obstacle, and the target had no resource.

**Fix.** A leader lists a resource that it has refused for 200 ms without a pause, until it has the epoch or 30 s after the last refusal.

**Test.** `ResourceMoveTest.targetThatHasLostTheInstallationReportsTheResource`.

**Not fixed.** The same tester found the status healthy while a restored database awaits its rebind, and while `max_prepared_transactions` is exhausted. No attempt was made.
