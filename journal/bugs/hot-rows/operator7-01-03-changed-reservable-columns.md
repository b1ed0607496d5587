# A change of the reservable columns exposed undecided reservations

**Found by** a model, testing the real system (operator7/01 and 03).

**Symptom.** After a deployment that no longer declared a column, a read committed its undone debit. After one that newly declared `held`, a debit spent an undecided addition and left -5.

**Cause.** An instance chose the marks that it reads by its own declarations, but the unsettled reservations were made under others.

**Fix.** `wrap` reads the counter columns of all stored undo records. Reads also wait for the debits of those columns, and a debit waits for additions to a reservable column that has a recorded one.

**Rejected.** Reading the addition marks in every debit would put a request to the coordinator under each hot row's database lock. Refusing to start would leave no instance to apply the undos.

**Cost.** Startup reads the whole undo table. An instance that finds an addition to a newly reservable column does not combine that table's debits until its restart.

**Still open.** A reservation that commits locally after the new instance has started, as when both deployments run together. All instances that run together need the same declarations.

**Test.** `ChangedReservationsTest`, in which `reservationOfOverlappingDeploymentIsAwaited` is expected to fail.

**Closed** at format version 4 by [logged-declarations.md](../../decisions/undo/logged-declarations.md). The test passes.
