# A confirm was settled although a branch was lost

**Found by.** A model, testing the real system (operator/04).

**Symptom.** A restored database has one of a committed transaction's two branches. Nothing is parked or counted.

**Cause.** A confirm carried only the transaction id, and expected one record.

**Fix.** A confirm names its branches, like an undo. A loss is now also reported beside a conflict of the surviving records, and after
`restore`, which used to expect no record.

**Test.** `PhaseTwoTest#confirmNamesItsBranches` (coordinator), `PhaseTwoTest#conflictOfASurvivingRecordAlsoReportsTheLostOne` (JDBC).
