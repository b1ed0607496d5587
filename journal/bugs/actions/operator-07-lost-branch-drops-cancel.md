# One missing branch dropped the cancels of the others

**Found by.** A model, testing the real system (operator/07).

**Symptom.** After an upgrade from 0.1, a half-cancelled transaction is parked as lost, and the documented `keep` deletes its remaining
branch without a cancel.

**Cause.** An order with a missing row applied none of its records, and `keep` deleted them. Release 0.1 deletes a cancelled branch, which
looks like a loss.

**Fix.** An order applies the records that exist, and is then parked for the others. Its barriers stay until it is resolved. For actions,
`keep` only accepts the loss: it runs the callback of every stored branch, which covers orders that 0.2 has parked.

A branch that 0.1 deleted still parks its order, because nothing distinguishes it from a lost one.

`keep` also dropped all stored credits of a transaction if one had a conflict. It now applies each counter under a savepoint.

**Test.** `ReservationTest#keepDropsOnlyTheStoredCreditThatHasAConflict`, `PhaseTwoTest#everyDeliveryReportsMissingRecordsAndSurvivingRecordsAreUndone` (JDBC), `TccParticipantTest#keepDropsNoCallback`.
