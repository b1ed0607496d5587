# A leader served a revoked service until its next gossip

**Found by** a model that fixed [another missed revocation](../operations/operator3-07-missed-revocation.md) and reasoned about the rest. It was not shown on separate processes.

**Symptom.** A node that had missed a confirmed revocation could keep or win a group, and serve that service until its gossip reached a holder.

**Cause.** Every quorum has a holder, but Raft's messages did not carry the revocation. And the command did not ask whether a missing node still led.

**Fix.** Each peer connection sends a grown list ahead of its next message, and the recipient applies it before that message. So a leader has it before its first commit.
That leaves a leader from before the revocation. The command therefore confirms only once a holder leads each group that has a missing member, according to a status that follows the revocation.

**Cost.** One frame per connection and revocation. With a missing node the command takes a second status. It then fails if the operator cannot reach a leader, or has revoked the certificate in use; the revocation still takes effect.

**Tests.** `RevocationTest.revocationsPrecedeEveryOtherMessageToAPeer` and `MembershipAdminTest`. They check the two parts separately.
