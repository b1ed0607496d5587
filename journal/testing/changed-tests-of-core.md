# Tests that the fixes of the nodes changed

- `RevocationTest.nodeThatMissedARevocationReadsNothingFromTheRevokedPeer`: revoking a node's certificate while another node is down is now reported as unconfirmed. The test asserts that; the rest is unchanged.
- `TlsTest.revokedCertificateLosesItsConnectionsAtEveryNode` passes the certificate's file, as the command does. `RevocationTest.revocationWithOnlyASerialNumberIsEnforced` keeps its coverage of a bare serial number.
- The wire fields that only refused clients used are deleted, and `declares_marks` is now the mark `MarkHashes.UNDECLARED`. `TestInstance` and `ReadRequestsTest` name that mark. `DatabaseBindingTest.instanceOfThePreviousReleaseMayNotDeleteBarriersByAge` only asserted that a deleted field was unset, and is gone.
- `MemoryBudgetTest.beginsAreRefusedBeforeLocksAndDecisionsFreeTheBudget` expected lock requests to fill 100% of the budget, which was the bug K29. It now expects the resource's refusal at 90 to 92%, and allows 288 bytes beyond the empty resources instead of 4 KiB.
