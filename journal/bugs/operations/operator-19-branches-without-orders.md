# Instances of 0.1 wrote, but could never undo

**Found by.** A model, testing the real system (operator/19).

**Symptom.** After one start of an instance of 0.2, the rolled-back writes of an instance of 0.1 stayed.

**Cause.** A session without a claimed server could start branches in a bound resource, but got no orders.

**Fix.** Branches and orders have the same condition. The instances of 0.1 are refused from the first start of a later one.

**Test.** `DatabaseBindingTest#clientThatGetsNoOrdersStartsNoBranch`.
