# A client without a link to a leader could not use its group

**Found by** a model that read the code; another reproduced it (K28).

**Symptom.** The leader's resources committed nothing while the client's packets to it were dropped.

**Cause.** Followers only redirected.

**Fix.** A follower that names the leader carries the client's TLS stream to it (`Hello.Purpose.TUNNEL`). Relaying requests instead would make nodes vouch for services, and a transfer of leadership cannot satisfy two clients with different failed links. A handshake that is merely slow starts no tunnel before its timeout, because a tunnel costs two more. The cost is a protocol addition and two descriptors per tunnel. In the script, the resource now pauses for about 1.3 s.

**Test.** `TunnelTest` and two cases of `FailoverPropertiesTest`. The simulator models both hops.
