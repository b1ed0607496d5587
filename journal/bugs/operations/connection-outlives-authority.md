# A connection outlived the removal of its authority

**Found by** a model, and listed as a known issue.

**Symptom.** After an authority was removed from a node's file, its certificates kept their open connections until the node restarted.

**Cause.** Only the handshake validated the chain.

**Fix.** If the reloaded files lack an authority, `AuthorityFilter` validates the chain again before the connection's next input. Comparing only issuers was rejected, because a peer can append any certificate to its chain.

**Cost.** One validation for each distinct chain, on an event loop. The last step of a rotation now closes the connections that precede it, and also those whose certificates have expired. A client does not check its open connections again.

On three processes, a complete rotation under one client's load failed no transaction. Two of six groups held an election at its last step, and the slowest transaction took 202 ms.

**Test.** `CertificateRotationTest.removalOfAnAuthorityEndsOnlyTheConnectionsOfItsCertificates`
