# A client adopted a certificate that nodes refuse

**Found by** a model, testing (fixes3/03).

**Symptom.** After a renewal with P-521 or without client usage, the next reconnection failed

**Cause.** The client checked only the dates and the key. A handshake with itself would not help, since the JDK accepts P-521 and the nodes' BoringSSL does not

**Fix.** It also checks the key type, usage, role and authority, each only if its first certificate passed that check: a cluster may use the JDK, or a separate authority for services

**Test.** `CertificateRotationTest.clientKeepsItsCredentialsIfNodesWouldRefuseTheRenewedOnes`
