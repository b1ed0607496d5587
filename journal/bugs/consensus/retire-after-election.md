# `resources retire` removed a resource in use

**Found by** a model, reading the code.

**Symptom.** Just after an election, the command retired a resource whose service was running.

**Cause.** It counted the clients that had connected to the new leader.

**Fix.** A leader retires nothing in its first 3 s. Three existing tests now let that time pass.

**Test.** `DatabaseBindingTest.resourceIsRetiredOnlyWithoutClientsAndOrdersAndItsNameIsThenFree`.
