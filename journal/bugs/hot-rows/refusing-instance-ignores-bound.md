# An instance that refuses a table ignored its bounds

**Found by.** The model that wrote [the check of uncaptured writes](counters-10-uncaptured-addition.md), which exempted this case.

**Symptom.** A new deployment declares a table's triggers safe, and a column reservable. An instance of the previous one took that column to -1 with a local debit, and left the version unchanged.

**Cause.** That instance refuses the table in global transactions, and ran its local writes as written. Refusing those too would have stopped its sales during the deployment.

**Fix.** The refusal concerns the undo, which a local write does not have. So such a table is captured locally if it has a bound, and only the admission of a global statement refuses it. The exemption is deleted.

**Test.** `RefusedTableTest#localDebitObeysTheBoundAndTheVersionOfAnotherInstance`.

**Cost.** Those local writes have the round trips of a capture. They still wait for every undecided writer of the table.
