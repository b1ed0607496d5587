# Tests that the fixes of the nodes changed

- `RevocationTest.nodeThatMissedARevocationReadsNothingFromTheRevokedPeer`: revoking a node's certificate while another node is down is now reported as unconfirmed. The test asserts that; the rest is unchanged.
- `TlsTest.revokedCertificateLosesItsConnectionsAtEveryNode` passes the certificate's file, as the command does. `RevocationTest.revocationWithOnlyASerialNumberIsEnforced` keeps its coverage of a bare serial number.
- The wire fields that only refused clients used are deleted, and `declares_marks` is now the mark `MarkHashes.UNDECLARED`. `TestInstance` and `ReadRequestsTest` name that mark. `DatabaseBindingTest.instanceOfThePreviousReleaseMayNotDeleteBarriersByAge` only asserted that a deleted field was unset, and is gone.
