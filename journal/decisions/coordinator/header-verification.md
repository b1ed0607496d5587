# The first signed reply verifies a header

Status: current.

This supersedes the cost and the last rejected option of `journal/bugs/coordinator/K39-foreign-transaction.md`.

**Problem.** A Spring participant asked a node to verify each incoming header before its handler ran: two of the checkout's 16 waits, and four messages. Nodes verify the
same signature in every acquire and check, so a call that locks or validates anything paid twice. The roofline is no wait and no message for such a call.

| Option | Verdict |
|---|---|
| Send the verification at once, and wait for it later | It saves the waits, but keeps the messages and two wake-ups of each side |
| Verify offline, with public keys | A signature per begin on the leader's event loop (K39) |
| **Treat a grant, a conflict or a check's result as the verification, and ask only if an effect comes first** | Chosen |

K39 rejected this because after-commit callbacks would follow another transaction's outcome. So each effect that uses the id without a signed request now verifies first:

| Effect | With a forged or unverified header |
|---|---|
| The local commit of a write that needs no lock, such as a sequence table's update | Fails. The first version missed that such an autocommit statement can run without a local transaction |
| An outcome callback | Gets a rollback at once |
| A value for another request's `TransactionalFuture` | Is refused |
| The response, and each message of a gRPC stream | Is replaced by 403 or 503, without the handler's headers and body |

An outgoing call does not verify. Its callee does, under the same rule, and asking first would block the event loop of `WebClient` or gRPC for a whole request timeout during an outage.

**Cost.** The handler of a forged call runs until its first effect, as it does without a header unless it is `MANDATORY`.

**Tests.** Without the verification, all eight cases of `HeaderVerificationTest` fail. See also `SequenceTableTest.updateWithForgedHeaderDoesNotCommit`, `HttpPropagationTest.unauthenticatedRequestDoesNotRollBack`, `GrpcPropagationTest`.

## Verifying before the handler, without a round trip

The callee would have to verify the header by itself. Today it cannot: only the nodes have the key, and the header has nothing else that a forger lacks. The cluster id is no secret. None of these was built:

| Option | Verdict |
|---|---|
| Give the services the nodes' key | Each could sign any transaction's id again (K39) |
| A second MAC, under a key that the nodes give to all services | It is sound, and needs no round trip: a service can already get a valid header by a begin. But it needs a new secret in the protocol, and a new field that every sender and the gateway pass on |
| A public-key signature | The same new field, and a signature for each begin or log entry |
| Send the verification at once, and let only a `MANDATORY` method wait for it | The method starts microseconds later, so that is the whole round trip |
| Remember the verified transactions | A checkout calls each service once |

A caller of 0.4, or a program that copies today's header, sends no new field, and a forger can omit it too. So the callee must either ask a node for those legitimate calls, or accept the forgery.
The second MAC is the design for a release that may require it of all callers. Until then, the gap concerns only `MANDATORY` handlers, because the others also run without a header.
`HeaderVerificationTest.forgedHeaderDoesNotStartMandatoryMethod` is expected to fail.
