# A node adopted a certificate without its host

**Found by** a model, testing (fixes3/04).

**Symptom.** No new client connected

**Cause.** The trial handshake verified no host name

**Fix.** A second one does, as a client would. A failure is now logged once. From the leads in testing-operator2.md: the expiry metric covers the chain and its authority, a stale `ca.key` is named, and two errors mention revocation and byte order marks. A `ca.pem` joined without a newline is malformed, and stays refused

**Test.** `ReloadingCredentialsTest`, and `CertificateRotationTest` for the metric and the key
