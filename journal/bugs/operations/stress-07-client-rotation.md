# A client adopted half-renewed TLS files, or never retried

**Found by** a model that tested the real system (stress/07).

**Symptom.** A service was locked out after a renewal.

**Cause.** It stored the modification times before the load succeeded, and did not check that the key fits the certificate.

**Fix.** It checks the pair and its dates as a node does, and retries until the load succeeds.

**Test.** `CertificateRotationTest.clientKeepsItsCredentialsWhileOnlyTheCertificateIsReplaced`. Only the script covers the unreadable file.
