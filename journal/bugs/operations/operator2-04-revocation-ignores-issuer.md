# A revocation matched the certificates of every issuer

**Found by** a model, testing (operator2/04): with two authorities that number from 1, revoking two services stopped two nodes.

**Cause.** A certificate was identified by its serial number alone.

**Fix.** It is identified by its serial number and the SHA-256 of its signed part. The issuer's name would not tell two authorities of one name apart,
and a digest of the whole certificate changes when its holder negates `s` in the ECDSA signature. A file without a role, such as `ca.pem`, is refused.
A serial number that 0.2 stored still matches every issuer. The cost is one digest per connection once any certificate is revoked.

**Test.** `RevocationTest.sameSerialNumberOfAnotherIssuerStaysValid`.
