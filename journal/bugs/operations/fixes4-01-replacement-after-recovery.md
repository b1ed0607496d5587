# With TLS, lost nodes could not be replaced after a forced recovery

**Found by** a model that reran operator2/01 after the fix of stress/06.

**Symptom.** `node replace` timed out, because the new node refused operators.

**Cause.** It heard no majority of the nodes, and had no group whose leader would suffice.

**Fix.** A node that is a member of no group accepts the revocations of any group's leader.

**Test.** `RevocationTest.newNodeServesOperatorsAfterAForcedRecovery`.
