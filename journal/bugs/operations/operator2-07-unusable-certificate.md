# Nodes adopted certificates with which they could not connect

**Found by** a model that tested the real system (operator2/07).

**Symptom.** After a renewal with P-521 keys, the cluster stopped at the next reconnects.

**Cause.** No handshake was tried.

**Fix.** A node completes an in-memory handshake with itself before it uses files. P-521 and Ed25519 are refused, not supported.

**Test.** `CertificateRotationTest.nodeRefusesCertificateThatFailsAHandshakeWithItself`.
